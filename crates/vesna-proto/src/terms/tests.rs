use proptest::prelude::*;
use unicode_normalization::UnicodeNormalization;

use super::*;
use crate::{ContentHash, Tags};

fn describe_file(name: &str) -> FileInfo {
    FileInfo {
        hash: ContentHash([0; 32]),
        name: name.to_owned(),
        directory: String::new(),
        size: 0,
        tags: Tags::default(),
    }
}

fn is_match(query: &str, file: &FileInfo) -> bool {
    let (terms, file_terms) = (extract_terms(query), extract_file_terms(file));
    !terms.is_empty() && terms.iter().all(|term| file_terms.contains(term))
}

/// Asserts the result of each of the comma-separated queries against each name.
#[track_caller]
fn assert_matches(expected: bool, cases: &[(&str, &str)]) {
    let failures: Vec<_> = (cases.iter())
        .flat_map(|&(name, queries)| queries.split(", ").map(move |query| (name, query)))
        .filter(|(name, query)| is_match(query, &describe_file(name)) != expected)
        .collect();
    assert!(failures.is_empty(), "(name, query) pairs with the wrong result: {failures:?}");
}

#[test]
fn case_diacritics_and_separators_are_ignored() {
    assert_matches(
        true,
        &[
            ("Ёлка_новогодняя-1968.mp3", "елка, ЁЛКА, новогодняя ёлка, 1968, mp3, е\u{308}лка"),
            ("Dvořák.Symfonie", "dvorak, DVOŘÁK symfonie"),
            ("Lodz Strasse", "Łódź, Straße"),
            ("İstanbul ışık", "istanbul ISIK"),
            ("Οδυσσέας", "ΟΔΥΣΣΕΑΣ, οδυσσεας"),
            ("ＲＡＤＩＯ ﬁlm", "radio film"),
            ("Голо\u{301}с Аме\u{ad}рики", "«голос» — америки!"),
            ("كِتَاب ١٩٦٨", "کتاب, 1968"),
            ("हिन्दी समाचार", "समाचार"),
            ("l'amour пам’ять", "amour, l’amour, память, пам'ять"),
            ("RadioSvoboda1968г №5", "svoboda, radiosvoboda, 1968 г, 1968г, 5"),
            ("track 007", "7, 007, track007"),
        ],
    );
}

#[test]
fn romanizations_find_cyrillic_names() {
    assert_matches(
        true,
        &[
            ("Чайковский", "Chaikovsky, Tchaikovsky, Chajkovskij, Chaykovskiy, Tschaikowski"),
            ("Ельцин", "Yeltsin, Eltsin, El'cin, Jeltzin"),
            ("интервью", "intervyu, interv'ju, interviu"),
            ("Хрущёв", "Khrushchev, Hruschev, Khrushchyov, Hrushhov, Xrushev, Chruschtschow"),
            ("Горбачев", "Gorbachev, Gorbachyov, Gorbachov, Горбачёв"),
            ("Фёдор Достоевский", "Fyodor Dostoyevsky, Fedor Dostoevskii"),
            ("Александр Солженицын", "Alexander Solzhenitsyn, Aleksandr Soljenicin"),
            ("Высоцкий", "Vysotsky, Vysockij, Wysotski"),
            ("Виктор Цой", "Victor Tsoi, Viktor Coj, Tsoy"),
            ("Прокофьев Рахманинов", "Prokofiev Rachmaninoff, Prokofyev Rakhmaninov"),
            ("Юрий Яковлев", "Yuri Yakovlev, Jurij Jakovlev, Iurii Iakovlev"),
            ("Россия восход счастье", "Rossiya voshod schastye, Rosija voskhod"),
            ("Григорій Київ", "Hryhoriy Kyiv, Grigorij"),
            ("Радио Свобода", "Radio Svoboda"),
            ("всё Чайковский Солженицын", "vsyo Čajkovskij Solženicyn"),
            ("Pasternak Zhivago", "Пастернак Живаго"),
            ("Karel Čapek", "Capek, Chapek, Чапек"),
        ],
    );
}

#[test]
fn inflected_forms_match_each_other() {
    for forms in [
        "Иванов Иванова Иванову Ивановым Иванове Ивановой Ивановых Ivanovym",
        "Чайковский Чайковского Чайковскому Чайковским Чайковском Чайковская",
        "Москва Москвы Москве Москву Москвой",
        "Россия России Россию Россией",
        "новость новости новостей новостям новостями новостях",
        "Сергей Сергея Сергею Сергеем",
        "Вадим Вадима Вадимом",
        "Крым Крыма Крымом",
        "Павел Павла Павлом",
        "песня песни песен",
        "эхо эха эхом",
        "Анна Анны Анной",
        "Kowalski Kowalskiego Kowalskim",
        "Havel Havla Havlem",
    ] {
        let queries = forms.replace(' ', ", ");
        let cases: Vec<_> = forms.split(' ').map(|name| (name, queries.as_str())).collect();
        assert_matches(true, &cases);
    }
    assert_matches(
        true,
        &[
            ("интервью с Ивановым", "Иванов, с"),
            ("Иванов - интервью", "интервью с Ивановым, intervyu s Ivanovym"),
            ("Хор студентов", "студенты, студентов"),
        ],
    );
}

#[test]
fn unspaced_scripts_match_by_substring() {
    assert_matches(
        true,
        &[
            ("北京大学访谈录1989", "北京, 大学访谈, 京大学, 录, 访谈1989"),
            ("東京 ラジオ放送", "東京ラジオ, ﾗｼﾞｵ"),
            ("서울에서 방송", "서울"),
            ("ข่าวภาษาไทย", "ภาษา"),
        ],
    );
    assert_matches(false, &[("北京大学", "京北, 南京"), ("ガス", "カス")]);
}

#[test]
fn different_words_and_numbers_do_not_match() {
    assert_matches(
        false,
        &[
            ("Иванов", "Иван, Иваненко, Иванов Петров"),
            ("1100.mp3", "110, 100, 11000, 3, 01100"),
            ("Part III", "part II, part I"),
            ("шум голос радио", "сум, колос, рада"),
            ("kalota benuri", "kaluta, kolota, benudi, banuri"),
            ("a3f9c2", "a9f3c2"),
            ("name", ", ---, '"),
        ],
    );
}

#[test]
fn tags_are_searchable() {
    let mut file = describe_file("01.ogg");
    file.tags = Tags { artist: "Галич".into(), date: "1974-06-25".into(), ..Tags::default() };
    assert!(is_match("Galich 1974 ogg", &file));
}

#[test]
fn terms_are_distinct_and_ordered_by_word_length() {
    let expected = ["интервью", "Иванов", "1968"].map(|word| extract_terms(word)[0]);
    assert_eq!(extract_terms("1968 Иванов интервью ivanov"), expected);
}

#[test]
fn terms_equal_the_fixed_vectors() {
    let terms = extract_terms("Чайковский Οδυσσέας Straße radio 1968 北京");
    let values: Vec<u32> = terms.iter().map(|term| term.0.get()).collect();
    assert_eq!(values, [3027885184, 2091102616, 1340343027, 3249067113, 3544658949, 2179410426]);
}

proptest! {
    #[test]
    fn file_is_found_by_its_name_in_any_normalization_form(name in "\\PC{0,30}") {
        let file_terms = extract_file_terms(&describe_file(&name));
        for query in [name.nfc().collect::<String>(), name.nfd().collect()] {
            prop_assert!(extract_terms(&query).iter().all(|term| file_terms.contains(term)));
        }
    }

    #[test]
    fn query_terms_ignore_case(query in "[a-zа-яёα-ωà-ö0-9 '_]{0,30}") {
        prop_assert_eq!(extract_terms(&query), extract_terms(&query.to_uppercase()));
    }
}
