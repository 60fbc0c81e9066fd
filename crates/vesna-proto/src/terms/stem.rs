//! Removal of Slavic case endings from folded words, for terms.
//!
//! Endings are removed until none is left. A nominative that merely looks inflected (`Вадим`)
//! therefore reaches the same stem as its real inflections (`Вадима`, `Вадимом`). Derivational
//! suffixes stay, so `Иванов` is not `Иван`.

/// Endings with a consonant. The vowels around them are removed separately.
const ENDINGS: &[&[u8]] = &[b"am", b"em", b"im", b"om", b"ah", b"ih"];

/// Genitive endings of adjectives, which are recognized only at the very end of a word.
const GENITIVE_ENDINGS: &[&[u8]] = &[b"ogo", b"ego", b"oho", b"eho"];

/// The length of the shortest stem that starts with a consonant. Any other may be one shorter.
const MIN_STEM_LEN: usize = 3;

/// Returns the stem of `word`, which is a result of `fold_spelling`.
pub(super) fn reduce_to_stem(mut word: Vec<u8>) -> String {
    let min_len = MIN_STEM_LEN - usize::from(word.first().is_some_and(is_vowel));
    let strip_ending = |word: &mut Vec<u8>, endings: &[&[u8]]| {
        let stem_len =
            endings.iter().find_map(|ending| word.strip_suffix(*ending)).map(<[u8]>::len);
        stem_len.filter(|&len| len >= min_len).map(|len| word.truncate(len)).is_some()
    };
    // Words in `io` do not decline.
    if !word.ends_with(b"io") {
        strip_ending(&mut word, GENITIVE_ENDINGS);
        while strip_ending(&mut word, &[b"a", b"e", b"i", b"o", b"u"])
            || strip_ending(&mut word, ENDINGS)
        {}
    }
    // A fleeting vowel, as in `Павел` and `Павла`.
    if let [start @ .., consonant, b'e' | b'o', b'c' | b'k' | b'l' | b'n' | b'r'] = word.as_slice()
        && !is_vowel(consonant)
        && start.iter().any(is_vowel)
    {
        word.remove(word.len() - 2);
    }
    // Ukrainian alternates this vowel, as in `Львів` and `Львові`, or `Київ` and `Києва`.
    if let [_, .., vowel @ (b'e' | b'i'), b'v'] = word.as_mut_slice() {
        *vowel = b'o';
    }
    word.into_iter().map(char::from).collect()
}

/// Returns lower-case `word` without the `ов` or `ев` of a genitive plural.
pub(super) fn strip_genitive_plural(word: &str) -> Option<&str> {
    strip_any_ending(word, &["ов", "ев", "ів"])
}

/// Returns lower-case `word` without the `ові` of a Ukrainian dative.
pub(super) fn strip_dative(word: &str) -> Option<&str> {
    strip_any_ending(word, &["ові", "еві", "єві"])
}

fn strip_any_ending<'a>(word: &'a str, endings: &[&str]) -> Option<&'a str> {
    let stem = endings.iter().find_map(|ending| word.strip_suffix(ending))?;
    (stem.chars().count() >= MIN_STEM_LEN).then_some(stem)
}

fn is_vowel(letter: &u8) -> bool {
    b"aeiou".contains(letter)
}
