//! The words that make a date or a part out of a number.

use std::collections::HashMap;
use std::sync::LazyLock;

use foldhash::fast::FixedState;

use super::inflection::list_forms;
use super::romanization::Romanization;
use super::word::{Word, fold_word};

const MONTHS: [&str; 12] = [
    "январь янв січень січня січні january jan",
    "февраль фев февр лютий лютого лютому february feb",
    "март мар березень березня березні march mar",
    "апрель апр квітень квітня квітні april apr",
    "май травень травня травні may",
    "июнь июн червень червня червні june jun",
    "июль июл липень липня липні july jul",
    "август авг серпень серпня серпні august aug",
    "сентябрь сен сент вересень вересня вересні september sep sept",
    "октябрь окт жовтень жовтня жовтні october oct",
    "ноябрь ноя нояб листопад листопада листопаді november nov",
    "декабрь дек грудень грудня грудні december dec",
];

/// The Belarusian months that [`MONTHS`] lacks, normalized. A query takes them for ordinary words,
/// since its terms are part of the protocol.
const BELARUSIAN_MONTHS: [&str; 12] = [
    "студзень студзеня студзені",
    "люты лютага лютым",
    "сакавік сакавіка сакавіку",
    "красавік красавіка красавіку",
    "трауня трауні",
    "чэрвень чэрвеня чэрвені",
    "ліпень ліпеня ліпені",
    "жнівень жніуня жніуні",
    "верасень верасня верасні",
    "кастрычнік кастрычніка кастрычніку",
    "лістапад лістапада лістападзе",
    "снежань снежня снежні",
];

/// Each line has the synonyms of one kind of part. The first gives the term.
const LABELS: [&str; 19] = [
    "часть ч частина part pt",
    "выпуск вып випуск issue",
    "серия серія эпизод епізод episode ep",
    "глава гл розділ chapter",
    "том т volume vol",
    "книга кн book",
    "сезон season",
    "диск disc disk cd",
    "трек дорожка track",
    "лекция лекція lecture",
    "передача",
    "программа програма",
    "беседа бесіда",
    "урок lesson",
    "акт действие дія act",
    "сцена картина scene",
    "кассета касета пленка плівка катушка tape reel",
    "сторона side",
    "фрагмент отрывок уривок",
];

/// The ordinal numbers from 1, as they follow or precede a label.
const ORDINALS: [&str; 20] = [
    "первый перший перша first one",
    "второй другий друга second two",
    "третий третья третьей третій третя third three",
    "четвертый четвертий четверта fourth four",
    "пятый пятий пята fifth five",
    "шестой шостий шоста sixth six",
    "седьмой сьомий сьома seventh seven",
    "восьмой восьмий восьма eighth eight",
    "девятый девятий девята ninth nine",
    "десятый десятий десята tenth ten",
    "одиннадцатый",
    "двенадцатый",
    "тринадцатый",
    "четырнадцатый",
    "пятнадцатый",
    "шестнадцатый",
    "семнадцатый",
    "восемнадцатый",
    "девятнадцатый",
    "двадцатый",
];

const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];

/// Words that say only that the preceding number is a year.
const YEAR_WORDS: &str = "год г гг р рр рік року році роки year";

/// Words that say only that a number follows, as `№` does.
const NUMBER_WORDS: &str = "номер ном number nr no n";

/// The endings that make the preceding number an ordinal one, as in `9-го` and `9th`.
const ORDINAL_SUFFIXES: &str = "й я е х м ю ый ий ой ая ое ые го ого st nd rd th";

/// Words that a query drops unless it has no others. They vary with the case that they govern.
const STOP_WORDS: &str =
    "в во для з за и из к на о об от по про с со у і від зі із зо та аб пра са s";

/// Words between the first and the last value of a range, or between those of a list.
const CONJUNCTIONS: &str = "и і й та по па до and to";

/// The names of Latin letters in Cyrillic, of which `Бибиси` and `Сиэнэн` consist.
const LETTER_NAMES: &str = "эй би си ди эф джи эйч ай джей кей эл эм эн пи кью ар эс ти ви экс";

/// Words of fewer letter names are often ordinary ones, such as `сиди`.
const MIN_LETTER_NAME_COUNT: usize = 3;

/// A kind of part, such as a chapter or an episode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Label(usize);

impl Label {
    pub(super) fn derive_key(self) -> String {
        Word::new(LABELS[self.0].split(' ').next().unwrap_or_default(), false).derive_key()
    }
}

/// Maps each word of a list of lines to the index of its line. Romanizations count too, and so do
/// the case forms of a line's first word.
struct Table(HashMap<String, usize, FixedState>);

impl Table {
    fn new(lines: &[&str]) -> Self {
        let mut indexes = HashMap::default();
        for (index, line) in lines.iter().enumerate() {
            let mut words = line.split(' ');
            let forms = words.next().map(list_forms).unwrap_or_default();
            for word in words.map(str::to_owned).chain(forms) {
                // The romanization of a short abbreviation is too often another word.
                if word.chars().count() > 2 {
                    indexes.insert(fold_word(&word, Romanization::STANDARD), index);
                }
                indexes.insert(word, index);
            }
        }
        Self(indexes)
    }

    fn find(&self, word: &Word) -> Option<usize> {
        let find_romanized = || {
            if word.is_cyrillic() {
                None
            } else {
                self.0.get(&fold_word(&word.text, Romanization::STANDARD))
            }
        };
        self.0.get(&word.text).or_else(find_romanized).copied()
    }
}

/// Returns the month that `word` names, from 1 to 12.
pub(super) fn find_month(word: &Word) -> Option<u32> {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table::new(&MONTHS));
    TABLE.find(word).map(|index| index as u32 + 1)
}

/// Returns the month that `word` names only in Belarusian, from 1 to 12.
pub(super) fn find_belarusian_month(word: &Word) -> Option<u32> {
    let has_word = |line: &&str| line.split(' ').any(|name| name == word.text);
    let index = BELARUSIAN_MONTHS.iter().position(has_word)?;
    find_month(word).is_none().then_some(index as u32 + 1)
}

pub(super) fn find_label(word: &Word) -> Option<Label> {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table::new(&LABELS));
    TABLE.find(word).map(Label)
}

/// Returns the value of an ordinal number up to 20, or of a Roman numeral up to 39.
pub(super) fn find_number(word: &Word) -> Option<u32> {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table::new(&ORDINALS));
    let units = word.text.trim_start_matches('x');
    let ten_count = word.text.len() - units.len();
    let roman = ROMAN_UNITS.iter().position(|&unit| unit == units && ten_count <= 3);
    let value = roman.map(|unit| 10 * ten_count + unit).or_else(|| Some(TABLE.find(word)? + 1));
    value.map(|value| value as u32)
}

/// Returns the letter names of which all of `word` consists, or none.
pub(super) fn split_letter_names(word: &Word) -> Vec<&'static str> {
    let (mut names, mut rest) = (Vec::new(), word.text.as_str());
    while let Some(name) =
        LETTER_NAMES.split(' ').filter(|name| rest.starts_with(name)).max_by_key(|name| name.len())
    {
        names.push(name);
        rest = &rest[name.len()..];
    }
    if rest.is_empty() && names.len() >= MIN_LETTER_NAME_COUNT { names } else { Vec::new() }
}

pub(super) fn is_year_word(word: &Word) -> bool {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table::new(&[YEAR_WORDS]));
    TABLE.find(word).is_some()
}

pub(super) fn is_number_word(word: &Word) -> bool {
    NUMBER_WORDS.split(' ').any(|number_word| number_word == word.text)
}

pub(super) fn is_conjunction(word: &Word) -> bool {
    CONJUNCTIONS.split(' ').any(|conjunction| conjunction == word.text)
}

pub(super) fn is_ordinal_suffix(word: &Word) -> bool {
    ORDINAL_SUFFIXES.split(' ').any(|suffix| suffix == word.text)
}

/// Returns whether `word` is a stop word in any script.
pub(super) fn is_folded_stop_word(word: &Word) -> bool {
    static FOLDED_WORDS: LazyLock<Vec<String>> = LazyLock::new(|| {
        STOP_WORDS.split(' ').map(|word| fold_word(word, Romanization::STANDARD)).collect()
    });
    is_stop_word(word)
        || (!word.is_cyrillic()
            && FOLDED_WORDS.contains(&fold_word(&word.text, Romanization::STANDARD)))
}

pub(super) fn is_stop_word(word: &Word) -> bool {
    STOP_WORDS.split(' ').any(|stop_word| stop_word == word.text)
}
