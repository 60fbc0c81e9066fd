//! File names and queries, in Cyrillic and Latin script.
//!
//! A recording is named after a programme, a guest, a topic and a date. A guest's surname is
//! composed of syllables, so that there are as many surnames as the archive needs.

use std::ops::RangeInclusive;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// The number of surnames that recordings can use. The others match nothing.
pub(super) const MAX_GUEST_COUNT: u32 = 20_000;

/// The number of topics in each script.
const TOPIC_COUNT: usize = 60;

/// A word that a quarter of the Cyrillic names contain, and so nearly every library.
pub(super) const BROAD_QUERY: &str = "интервью";

const YEARS: RangeInclusive<i32> = 1991..=2026;

const SURNAME_COUNT: u32 = 40 * 40 * 16;

#[rustfmt::skip]
const CYRILLIC: Vocabulary = Vocabulary {
    programmes: &[
        "Интервью", "Большое интервью", "Вечерний эфир", "Утренние новости", "Свободный микрофон",
        "Голоса регионов", "Репортаж", "Час истории",
    ],
    topics: [
        "выборы", "цензура", "суд", "протест", "школа", "больница", "граница", "эмиграция",
        "экономика", "пенсии", "армия", "тюрьма", "театр", "музыка", "поэзия", "архивы",
        "репрессии", "забастовка", "шахтёры", "деревня", "урожай", "наводнение", "пожары", "налоги",
        "коррупция", "бюджет", "санкции", "беженцы", "церковь", "университет", "студенты",
        "адвокаты", "приговор", "обыски", "журналисты", "телевидение", "интернет", "блокировки",
        "экология", "завод", "жильё", "дороги", "транспорт", "медицина", "лекарства", "наука",
        "литература", "кино", "язык", "память", "война", "переговоры", "конституция", "парламент",
        "полиция", "митинг", "зарплаты", "цены", "семья", "молодёжь",
    ],
    first_syllables: [
        "Ба", "Бе", "Бо", "Бу", "Ва", "Ве", "Во", "Га", "Го", "Гу", "Да", "До", "Ду", "Жа", "Жу",
        "За", "Зо", "Зу", "Ка", "Ко", "Ку", "Ла", "Ле", "Лу", "Ма", "Ме", "Мо", "На", "Но", "Па",
        "Пе", "По", "Ра", "Ро", "Са", "Се", "Со", "Та", "То", "Ша",
    ],
    second_syllables: [
        "бан", "бор", "вал", "вор", "гал", "гор", "дан", "дол", "жар", "зан", "кал", "кор", "кул",
        "лан", "лом", "мал", "мар", "мон", "нат", "пал", "пор", "рад", "рак", "рон", "руб", "сал",
        "сон", "тал", "тар", "тон", "тур", "шан", "рез", "лет", "мел", "вет", "бер", "дер", "зар",
        "рум",
    ],
    endings: [
        "ов", "ин", "енко", "ский", "ук", "ович", "цев", "кин", "ников", "ец", "ачёв", "ушкин",
        "ыгин", "ихин", "чук", "ейко",
    ],
};

#[rustfmt::skip]
const LATIN: Vocabulary = Vocabulary {
    programmes: &[
        "Evening Edition", "Morning Briefing", "Open Line", "Field Report", "Weekly Review",
        "Témoignages", "Głos Wolny", "Archive Hour",
    ],
    topics: [
        "elections", "censorship", "trial", "rally", "schools", "hospitals", "border", "exile",
        "economy", "retirement", "conscription", "prisons", "drama", "folk", "poetry", "records",
        "purges", "strike", "miners", "village", "harvest", "floods", "wildfires", "taxes",
        "bribery", "spending", "embargo", "refugees", "clergy", "campus", "teachers", "lawyers",
        "verdict", "raids", "reporters", "broadcasting", "networks", "jamming", "pollution",
        "factory", "housing", "roads", "railways", "health", "pharmacies", "science", "novels",
        "film", "language", "memory", "ceasefire", "talks", "charter", "assembly", "policing",
        "march", "wages", "prices", "family", "youth",
    ],
    first_syllables: [
        "Ba", "Be", "Bo", "Bu", "Va", "Ve", "Vo", "Ga", "Go", "Gu", "Da", "Do", "Du", "Ža", "Žu",
        "Zi", "Zo", "Ze", "Ka", "Ko", "Ku", "La", "Le", "Lu", "Ma", "Me", "Mo", "Na", "No", "Pa",
        "Pe", "Po", "Ra", "Ro", "Sa", "Se", "So", "Ta", "To", "Ši",
    ],
    second_syllables: [
        "ban", "bor", "val", "vor", "gal", "gor", "dan", "dol", "fer", "zan", "kal", "kor", "kul",
        "lan", "lom", "mal", "mar", "mon", "nat", "pal", "por", "rad", "rak", "ron", "rub", "sal",
        "son", "tal", "tar", "ton", "tur", "šen", "rez", "let", "mel", "vet", "ber", "der", "zar",
        "rum",
    ],
    endings: [
        "ov", "in", "enko", "ski", "uk", "ovič", "cek", "kin", "nikov", "ec", "ášek", "auskas",
        "berg", "escu", "czuk", "ejko",
    ],
};

struct Vocabulary {
    programmes: &'static [&'static str],
    topics: [&'static str; TOPIC_COUNT],
    first_syllables: [&'static str; 40],
    second_syllables: [&'static str; 40],
    endings: [&'static str; 16],
}

/// The guest and the topic of a recording, which are the words that people search for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    guest: u32,
    topic: u8,
}

impl Subject {
    /// Draws a subject with one of the first `guest_count` guests.
    pub(super) fn draw(rng: &mut StdRng, guest_count: u32) -> Self {
        let topic = rng.random_range(0..TOPIC_COUNT as u8);
        Self { guest: rng.random_range(0..guest_count), topic }
    }

    /// Draws a subject that no recording has.
    pub(super) fn draw_absent(rng: &mut StdRng) -> Self {
        Self { guest: rng.random_range(MAX_GUEST_COUNT..SURNAME_COUNT), ..Self::draw(rng, 1) }
    }

    /// Draws the name of a recording on this subject.
    pub(super) fn draw_file_name(self, rng: &mut StdRng) -> String {
        let programme = self.get_vocabulary().programmes.choose(rng).unwrap_or(&"");
        let (surname, topic) = self.get_words();
        let year = rng.random_range(YEARS);
        let (month, day) = (rng.random_range(1..=12), rng.random_range(1..=28));
        match rng.random_range(0..4) {
            0 => format!("{year}{month:02}{day:02}_{programme}_{surname}_{topic}.mp3"),
            1 => format!("{surname}, {topic} ({programme}, {day:02}.{month:02}.{year}).ogg"),
            _ => format!("{programme} {year}-{month:02}-{day:02} - {surname} - {topic}.mp3"),
        }
    }

    /// Draws a query that matches exactly the recordings on this subject.
    pub(super) fn draw_query(self, rng: &mut StdRng) -> String {
        let (surname, topic) = self.get_words();
        match rng.random_range(0..4) {
            0 => format!("{surname} {topic}"),
            1 => format!("{topic} {surname}").to_lowercase(),
            _ => format!("{surname} {topic}").to_lowercase().replace('ё', "е"),
        }
    }

    /// Draws a programme, a year or this topic, each in a quarter of the cases, or a narrower query.
    pub(super) fn draw_broad_query(self, rng: &mut StdRng) -> String {
        let programme = self.get_vocabulary().programmes.choose(rng).unwrap_or(&"");
        let (surname, topic) = self.get_words();
        let year = rng.random_range(YEARS);
        match rng.random_range(0..16) {
            0..4 => (*programme).to_owned(),
            4..8 => year.to_string(),
            8..12 => topic.to_owned(),
            12 => surname,
            13 => format!("{programme} {year}"),
            14 => format!("{programme} {topic}"),
            _ => format!("{topic} {year}"),
        }
    }

    fn get_vocabulary(self) -> &'static Vocabulary {
        if self.guest % 4 == 3 { &LATIN } else { &CYRILLIC }
    }

    fn get_words(self) -> (String, &'static str) {
        let vocabulary = self.get_vocabulary();
        // 7,919 is coprime to `SURNAME_COUNT`: consecutive guests get unrelated, distinct surnames.
        let index = (self.guest * 7_919 % SURNAME_COUNT) as usize;
        let syllables = [
            vocabulary.first_syllables[index / 640],
            vocabulary.second_syllables[index / 16 % 40],
            vocabulary.endings[index % 16],
        ];
        (syllables.concat(), vocabulary.topics[usize::from(self.topic)])
    }
}
