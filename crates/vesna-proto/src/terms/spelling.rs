//! One spelling for a word, whatever its script and romanization.
//!
//! Cyrillic is first romanized and then folded like any Latin text, so no folding rule can separate
//! a Cyrillic word from its standard romanization.

use unicode_normalization::UnicodeNormalization;

use super::inflection::is_vowel;

/// What Ukrainian and Belarusian have, after normalization, and Russian lacks.
const UKRAINIAN_LETTERS: [char; 6] = ['і', 'І', 'є', 'Є', 'ґ', 'Ґ'];
const UKRAINIAN_ENDINGS: [&str; 2] = ["ський", "ського"];

/// Letters of Russian that Ukrainian lacks.
pub(super) const RUSSIAN_ONLY_LETTERS: [char; 3] = ['ъ', 'ы', 'э'];

/// Latin and Cyrillic letters that look alike in upper or lower case, at equal indexes.
const LATIN_HOMOGLYPHS: &str = "abcehikmoptxy";
const CYRILLIC_HOMOGLYPHS: &str = "авсенікмортху";

/// Spellings of one sound. The first rule that matches at a position applies.
const CONSONANT_RULES: &[(&str, &str)] = &[
    ("schtsch", "sh"),
    ("shch", "sh"),
    ("tsch", "ch"),
    ("sch", "sh"),
    ("tch", "ch"),
    ("cz", "ch"),
    ("sz", "sh"),
    ("kh", "h"),
    ("ph", "f"),
    ("ts", "c"),
    ("tz", "c"),
    ("cl", "kl"),
    ("cr", "kr"),
    ("ct", "kt"),
    ("q", "k"),
    ("w", "v"),
    ("x", "ks"),
    ("j", "i"),
    ("y", "i"),
];

/// Shorter words that differ in `э` and `е`, or in a doubled letter, are often different ones:
/// `мэр` and `мер`, `балл` and `бал`.
const MIN_VARIABLE_VOWEL_LETTER_COUNT: usize = 5;
const MIN_VARIABLE_DOUBLE_LETTER_COUNT: usize = 6;

pub(super) fn is_ukrainian_text(text: &str) -> bool {
    text.contains(UKRAINIAN_LETTERS) || UKRAINIAN_ENDINGS.iter().any(|ending| text.contains(ending))
}

pub(super) fn is_cyrillic(character: char) -> bool {
    matches!(character, '\u{400}'..='\u{52f}')
}

/// Returns whether `character` is in the Russian alphabet, except for `ё`. Such a letter needs no
/// search in the Unicode tables, which is slow.
pub(super) fn is_basic_cyrillic(character: char) -> bool {
    matches!(character, 'А'..='я')
}

/// Returns the characters of normalized `text` in lower case.
pub(super) fn iter_lowercase(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(|character| match character {
        'а'..='я' => character,
        // Only `İ` has a longer lower case, and normalization has removed its dot.
        _ => character.to_lowercase().next().unwrap_or(character),
    })
}

/// Returns the usual spelling of a letter that keyboards or writers of its script exchange for another.
pub(super) fn fold_letter_variant(letter: char) -> Option<&'static str> {
    Some(match letter {
        // Arabic, Persian and Urdu: yeh, kaf, heh with teh marbuta, and alef
        '\u{64a}' | '\u{649}' => "\u{6cc}",
        '\u{643}' => "\u{6a9}",
        '\u{629}' | '\u{6c1}' | '\u{6c3}' | '\u{6d5}' => "\u{647}",
        '\u{671}' => "\u{627}",
        // Hebrew final forms, and Yiddish ligatures
        '\u{5da}' => "\u{5db}",
        '\u{5dd}' => "\u{5de}",
        '\u{5df}' => "\u{5e0}",
        '\u{5e3}' => "\u{5e4}",
        '\u{5e5}' => "\u{5e6}",
        '\u{5f0}' => "\u{5d5}\u{5d5}",
        '\u{5f1}' => "\u{5d5}\u{5d9}",
        '\u{5f2}' => "\u{5d9}\u{5d9}",
        // Devanagari candrabindu
        '\u{901}' => "\u{902}",
        // Malayalam chillus, which are also written as a consonant with a virama
        '\u{d7a}' => "\u{d23}",
        '\u{d7b}' => "\u{d28}",
        '\u{d7c}' => "\u{d30}",
        '\u{d7d}' => "\u{d32}",
        '\u{d7e}' => "\u{d33}",
        '\u{d7f}' => "\u{d15}",
        _ => return None,
    })
}

/// Returns `text` with katakana for hiragana.
pub(super) fn fold_kana(text: &str) -> String {
    const KATAKANA_OFFSET: u32 = 0x60;
    let fold_letter = |letter: char| match letter {
        '\u{3041}'..='\u{3096}' => char::from_u32(u32::from(letter) + KATAKANA_OFFSET),
        _ => Some(letter),
    };
    text.chars().filter_map(fold_letter).collect()
}

/// Puts lower-case `word` into one script, if its letters of the other script have look-alikes.
pub(super) fn replace_homoglyphs(word: String) -> String {
    // A Cyrillic keyboard gives Roman numerals such as `ХХ` and `ІІ`.
    if word.chars().all(|letter| "хіivx".contains(letter)) && word.chars().count() > 1 {
        return word.replace('х', "x").replace('і', "i");
    }
    let latin_count = word.bytes().filter(u8::is_ascii_lowercase).count();
    let cyrillic_count = word.chars().filter(|&character| is_cyrillic(character)).count();
    if latin_count == 0 || cyrillic_count == 0 {
        return word;
    }
    let convert = |to_cyrillic: bool| -> Option<String> {
        let pairs = LATIN_HOMOGLYPHS.chars().zip(CYRILLIC_HOMOGLYPHS.chars());
        let convert_letter = |letter: char| match to_cyrillic {
            _ if is_cyrillic(letter) == to_cyrillic => Some(letter),
            true => pairs.clone().find(|pair| pair.0 == letter).map(|pair| pair.1),
            false => pairs.clone().find(|pair| pair.1 == letter).map(|pair| pair.0),
        };
        word.chars().map(convert_letter).collect()
    };
    let is_mostly_cyrillic = cyrillic_count >= latin_count;
    convert(is_mostly_cyrillic).or_else(|| convert(!is_mostly_cyrillic)).unwrap_or(word)
}

/// Removes the differences between common spellings of lower-case Cyrillic `word`.
pub(super) fn fold_cyrillic(word: &str) -> String {
    let mut letters: Vec<char> = word.chars().collect();
    let has_variable_vowels = letters.len() >= MIN_VARIABLE_VOWEL_LETTER_COUNT;
    // A doubled first letter is a prefix, as in `введение`.
    if letters.len() >= MIN_VARIABLE_DOUBLE_LETTER_COUNT && letters[0] != letters[1] {
        letters.dedup_by(|letter, previous| letter == previous && !is_vowel(*letter));
    }
    let fold_letter = |(index, &letter): (usize, &char)| match letter {
        'ы' if letters[..index].ends_with(&['ц']) => 'и',
        'э' if has_variable_vowels => 'е',
        'ь' | 'ъ'
            if has_variable_vowels && letters.get(index + 1).copied().is_some_and(is_vowel) =>
        {
            'и'
        }
        _ => letter,
    };
    letters.iter().enumerate().map(fold_letter).collect()
}

/// Replaces `э` after a consonant, where `е` may have the same sound, unlike in `поэт` and `поет`.
pub(super) fn fold_hard_e(word: &str) -> impl Iterator<Item = char> {
    word.char_indices().map(|(offset, letter)| match letter {
        'э' if word[..offset].ends_with(|previous| !is_vowel(previous)) => 'е',
        _ => letter,
    })
}

/// Returns `text` with `č`, `š` and `ž` spelled as in English, if it has any of them.
pub(super) fn expand_carons(text: &str) -> Option<String> {
    const CARON: char = '\u{30c}';
    let others = text.chars().filter(|&letter| !letter.is_ascii() && !is_basic_cyrillic(letter));
    others.nfd().any(|character| character == CARON).then(|| {
        let decomposed = text.nfd().collect::<String>().to_lowercase();
        ["c", "s", "z"].iter().fold(decomposed, |text, letter| {
            text.replace(&format!("{letter}{CARON}"), &format!("{letter}h"))
        })
    })
}

/// Removes the differences between romanizations from `word`, which is lower-case ASCII.
pub(super) fn fold_spelling(word: &str) -> Vec<u8> {
    let mut folded = Vec::with_capacity(word.len());
    // Only at the end of a word does `yo` for `ё` differ from `io`.
    let word = word
        .strip_suffix("yo")
        .or(word.strip_suffix("jo"))
        .map_or(word.into(), |start| format!("{start}e"));
    let mut rest = word.as_str();
    while !rest.is_empty() {
        let is_match = |pattern: &str| {
            pattern.as_bytes()[0] == rest.as_bytes()[0] && rest.starts_with(pattern)
        };
        let (pattern, replacement) = match CONSONANT_RULES.iter().find(|rule| is_match(rule.0)) {
            Some(&rule) => rule,
            None if rest == "off" && !folded.is_empty() => (rest, "ov"),
            None => (&rest[..1], &rest[..1]),
        };
        rest = &rest[pattern.len()..];
        for letter in replacement.bytes() {
            push_letter(&mut folded, letter, rest);
        }
    }
    folded
}

/// Appends `letter`, merging double letters and the spellings of `е` and `ё`.
fn push_letter(folded: &mut Vec<u8>, mut letter: u8, rest: &str) {
    let is_yo = match folded.as_slice() {
        // A final `io` is foreign, as in `radio`.
        [.., b'i'] => !rest.is_empty(),
        [.., b'c' | b's' | b'z', b'h'] => rest.starts_with(['v', 'w']),
        _ => false,
    };
    if letter == b'o' && is_yo {
        letter = b'e';
    }
    if letter == b'e' {
        folded.pop_if(|last| *last == b'i');
    }
    if folded.last() != Some(&letter) {
        folded.push(letter);
    }
}
