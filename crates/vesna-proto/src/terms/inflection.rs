//! The case forms of Russian and Ukrainian words, without a dictionary.
//!
//! Two words are forms of one if they have the same stem, and one declension has both endings.
//! Which declension a word has is unknown, so every one that fits it is tried.

/// One declension's endings in both languages, after normalization. `-` is the empty ending.
struct Declension {
    /// The stem ends in one of these. An empty list allows any consonant.
    stem_endings: &'static [&'static str],
    endings: &'static str,
}

const VOWELS: &[&str] = &["а", "е", "и", "о", "у", "ы", "э", "ю", "я", "і", "є"];
const SIBILANTS: &[&str] = &["ж", "ч", "ш", "щ", "ц"];

const DECLENSIONS: &[Declension] = &[
    // стол, книга, слово
    Declension {
        stem_endings: &[], endings: "- а у ом е ы и ов ам ами ах і ів ові"
    },
    Declension { stem_endings: &[], endings: "а ы и е у ой ою - ам ами ах і" },
    Declension { stem_endings: &[], endings: "о а у ом е - ам ами ах і ові" },
    // врач, улица, солнце, ночь
    Declension {
        stem_endings: SIBILANTS, endings: "- а у е ы и і ем ей ев ею ам ами ах"
    },
    Declension { stem_endings: SIBILANTS, endings: "ь и ью ей ам ами ах" },
    // писатель, новость, неделя, море
    Declension {
        stem_endings: &[], endings: "ь я ю ем е и ей ью ям ями ях і ів еві"
    },
    Declension { stem_endings: &[], endings: "я и е ю ей ею ь ям ями ях і" },
    // песня
    Declension { stem_endings: &["н"], endings: "я и е ю ей - ям ями ях" },
    // музей, Россия, здание, статья
    Declension {
        stem_endings: VOWELS, endings: "й я ю ем е и ев ей ям ями ях і ів єм єю єві"
    },
    Declension { stem_endings: &["ь"], endings: "я ю ем е и ев ей ям ями ях" },
    // новый, Чайковский, синий
    Declension {
        stem_endings: &[], endings: "ый ой ая ое ые ого ому ым ом ую ых ыми"
    },
    Declension {
        stem_endings: &[], endings: "ий ой ая ое ие ого ому им ом ую их ими"
    },
    Declension {
        stem_endings: &[], endings: "ий яя ее ие его ему им ем юю ей их ими"
    },
    Declension {
        stem_endings: SIBILANTS, endings: "ий ая ее ие его ему им ем ую ей их ими"
    },
    // український, головний, останній
    Declension {
        stem_endings: &["ськ", "цьк", "зьк", "в", "д", "л", "м", "н", "р", "т"],
        endings: "ий а е у ого ому им их ими",
    },
    Declension { stem_endings: &[], endings: "ий і ій оі ою" },
    Declension { stem_endings: &[], endings: "а е у і ій оі ою" },
    Declension {
        stem_endings: &["н"], endings: "ій я є ю і ього ьому ім іх іми ьоі ьою"
    },
    // Иванов, Пушкин
    Declension {
        stem_endings: &["ов", "ев", "ин", "ын"], endings: "- а у ым ом е ой ы ых ыми"
    },
    Declension { stem_endings: &["ов", "ів", "ін"], endings: "- а у им" },
    // Быкаў, whose nominative is in `list_belarusian_alternations`
    Declension { stem_endings: &["ав"], endings: "а у ым е ай" },
];

/// Frequent words and names whose stem changes too much for a declension, or for one term.
const IRREGULAR_WORDS: [&[&str]; 6] = [
    &["день", "дня", "дню", "днем", "дне", "дни", "дней", "днях"],
    &["время", "времени", "временем", "времена", "времен"],
    &["имя", "имени", "именем", "имена", "имен"],
    &["мать", "матери", "матерью", "матерей"],
    &["любовь", "любви", "любовью"],
    &["лев", "льва", "льву", "львом", "льве"],
];

const MIN_STEM_LETTER_COUNT: usize = 2;

/// The letters before the `ў` of a surname. `Шоу` and `Мау` have fewer.
const MIN_SURNAME_STEM_LETTER_COUNT: usize = 4;

/// Returns `word`, which is lower-case Cyrillic, and whatever may be another form of it.
pub(super) fn list_forms(word: &str) -> Vec<String> {
    let mut forms = vec![word.to_owned()];
    for declension in DECLENSIONS {
        for ending in declension.iter_endings() {
            let Some(stem) = word.strip_suffix(ending) else { continue };
            if !declension.accepts_stem(stem) {
                continue;
            }
            let is_closed = is_closed_by(ending);
            let alternatives = list_alternating_stems(stem, is_closed);
            for other_ending in declension.iter_endings() {
                let is_alternating = is_closed_by(other_ending) != is_closed;
                let stems = alternatives.iter().map(String::as_str).filter(|_| is_alternating);
                forms.extend(stems.chain([stem]).map(|stem| format!("{stem}{other_ending}")));
            }
        }
    }
    forms.sort_unstable();
    forms.dedup();
    forms
}

/// Returns all forms of `word` if it is irregular, or else none.
pub(super) fn list_irregular_forms(word: &str) -> impl Iterator<Item = String> {
    let forms = IRREGULAR_WORDS.into_iter().find(|forms| forms.contains(&word));
    forms.unwrap_or_default().iter().map(|&form| form.to_owned())
}

/// Returns the forms of Ukrainian `word` whose stem differs too much to have the same term.
///
/// The last vowel alternates, as in `рік` and `року`, or the last consonant, as in `Прага` and
/// `Празі`.
pub(super) fn list_ukrainian_alternations(word: &str) -> Vec<String> {
    let stem = word.trim_end_matches(|letter| is_vowel(letter) || letter == 'ь');
    let is_closed = is_closed_by(&word[stem.len()..]);
    let mut forms = Vec::new();
    if let Some((index, vowel)) = stem.char_indices().rfind(|&(_, letter)| is_vowel(letter)) {
        let (start, end) = (&stem[..index], &stem[index + vowel.len_utf8()..]);
        let replacements: &[&str] = match (vowel, is_closed) {
            ('і', true) => &["о", "е"],
            ('о' | 'е', false) => &["і"],
            _ => &[],
        };
        let endings: &[&str] = if is_closed { &["і"] } else { &["", "ь"] };
        for ending in endings {
            forms.extend(replacements.iter().map(|vowel| format!("{start}{vowel}{end}{ending}")));
        }
    }
    for (hard, soft) in [("ка", "ці"), ("га", "зі"), ("ха", "сі")] {
        forms.extend(word.strip_suffix(hard).map(|start| format!("{start}{soft}")));
        forms.extend(word.strip_suffix(soft).map(|start| format!("{start}{hard}")));
    }
    forms
}

/// Returns the forms of a Belarusian surname that differ from `word` in `ў` and `в`, as `Быкаў`
/// and `Быкавым` do. Normalization has turned `ў` into `у`.
///
/// `ов` and `ев` are Russian suffixes too, and alternate only if `is_non_russian`.
pub(super) fn list_belarusian_alternations(word: &str, is_non_russian: bool) -> Vec<String> {
    let is_stem = |stem: &&str| {
        stem.chars().count() >= MIN_SURNAME_STEM_LETTER_COUNT && stem.ends_with(['а', 'о', 'е'])
    };
    if let Some(stem) = word.strip_suffix('у').filter(is_stem) {
        return vec![format!("{stem}ва")];
    }
    let stems = ["ва", "ву", "вым", "ве", "вай"].iter().filter_map(|end| word.strip_suffix(end));
    let stems = stems.filter(|stem| is_non_russian || stem.ends_with('а'));
    stems.filter(is_stem).map(|stem| format!("{stem}у")).collect()
}

impl Declension {
    fn iter_endings(&self) -> impl Iterator<Item = &'static str> {
        self.endings.split(' ').map(|ending| ending.trim_start_matches('-'))
    }

    fn accepts_stem(&self, stem: &str) -> bool {
        stem.chars().count() >= MIN_STEM_LETTER_COUNT
            && match self.stem_endings {
                [] => !stem.ends_with(|letter| is_vowel(letter) || "йь".contains(letter)),
                endings => endings.iter().any(|ending| stem.ends_with(ending)),
            }
    }
}

/// Returns whether a stem's last syllable is closed before `ending`.
fn is_closed_by(ending: &str) -> bool {
    matches!(ending, "" | "ь")
}

/// Returns the shapes that `stem` may take before the other kind of ending.
fn list_alternating_stems(stem: &str, is_closed: bool) -> Vec<String> {
    let letters: Vec<char> = stem.chars().collect();
    let (start, replacements, last): (_, &[&str], _) = match (letters.as_slice(), is_closed) {
        // Львів and Львові, Київ and Києва
        ([start @ .., 'і', 'в'], true) => (start, &["о", "е", "є"], 'в'),
        ([start @ .., 'о' | 'е' | 'є', 'в'], false) => (start, &["і"], 'в'),
        // Павел and Павла, палец and пальца, боец and бойца
        ([start @ .., 'е' | 'о', last], true) => (start, &["", "ь", "й"], *last),
        ([start @ .., 'ь' | 'й', last], false) => (start, &["е"], *last),
        ([start @ .., last], false) if !start.last().copied().is_some_and(is_vowel) => {
            (start, &["е", "о"], *last)
        }
        _ => return Vec::new(),
    };
    let start = String::from_iter(start);
    replacements.iter().map(|vowel| format!("{start}{vowel}{last}")).collect()
}

pub(super) fn is_vowel(letter: char) -> bool {
    "аеиоуыэюяіє".contains(letter)
}
