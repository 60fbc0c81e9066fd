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

/// Returns the rank of `file` if the network's terms find it and the searcher accepts it.
fn find_rank(query: &str, file: &FileInfo) -> Option<Rank> {
    let file_terms = extract_file_terms(file);
    let is_candidate = extract_terms(query).iter().all(|term| file_terms.contains(term));
    Query::parse(query).rank_file(file).ok().filter(|_| is_candidate)
}

fn is_match(query: &str, file: &FileInfo) -> bool {
    find_rank(query, file).is_some()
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
fn spellings_that_a_script_treats_as_one_find_each_other() {
    let pairs = [
        ("مدرسة", "مدرسه"),
        ("مصطفى", "مصطفي"),
        ("علي", "علی"),
        ("أحمد", "احمد"),
        ("ٱلقرآن", "القران"),
        ("خانۀ", "خانه"),
        ("خانہ", "خانه"),
        ("שלום", "שלומ"),
        ("דרך", "דרכ"),
        ("ארץ", "ארצ"),
        ("סוף", "סופ"),
        ("ייִדיש", "ײדיש"),
        ("हँसी", "हंसी"),
        ("ज़मीन", "जमीन"),
        ("അവൻ", "അവന്\u{200d}"),
        ("Երևան", "Երեվան"),
        ("Timișoara", "Timişoara"),
        ("ラジオ", "らじお"),
        ("ﾗｼﾞｵ", "ラジオ"),
    ];
    let cases = pairs.into_iter().flat_map(|(left, right)| [(left, right), (right, left)]);
    assert_matches(true, &Vec::from_iter(cases));
    assert_matches(true, &[("کتاب\u{200c}ها", "کتاب, کتابها, کتاب\u{200c}ها")]);
    assert_matches(false, &[("مدرسة", "مدرس"), ("ラジオ", "らしお")]);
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
        "Лев Льва Львом",
        "день дня днём",
        "Солженицын Солженицына Солженицина",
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
            ("Вечный студент", "студентов, studentov"),
            ("рассказ", "рассказов"),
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
fn words_that_only_share_a_term_do_not_match() {
    assert_matches(
        false,
        &[
            ("жесть.mp3", "есть"),
            ("роса.mp3", "Россия, Rossiya"),
            ("Россия.mp3", "роса, rosa"),
            ("Артём", "арт"),
            ("война", "воин, вон"),
            ("Голодомор", "Холодомор"),
            ("год", "ход, hod"),
            ("car", "care"),
        ],
    );
}

#[test]
fn date_is_one_value_in_any_notation() {
    let notations = "1987-01-09, 19870109, 09011987, 9.1.1987, 09.01.1987, 09-01-1987, 1987_01_09, \
        09.01.87, 87-01-09, 09-01-87, 87_01_09, 870109, 090187, \
        9 января 1987, 9-го января 1987 года, 9января1987г, 9 січня 1987, \
        9 yanvarya 1987, January 9th 1987, 9 Jan 1987, 1987 01 09, 9 1 1987";
    let coarser = "эфир 1987, январь 1987, 1987-01, 1987 01, 01.1987, 9 января, 09.01";
    let others = "01.09.1987, 1987-09-01, 19870901, 1 сентября 1987, 9 января 1988, 1987-09, \
        сентябрь 1987, 1 сентября, 1988";
    for notation in notations.split(", ") {
        let name = format!("01. эфир_{notation}.mp3");
        assert_matches(true, &[(&name, notations), (&name, coarser)]);
        assert_matches(false, &[(&name, others)]);
    }
    assert_matches(
        true,
        &[
            ("эфир 1.4.2020.mp3", "01.04.2020"),
            ("06/25/1974", "25.06.1974"),
            ("rec19870109123000", "9 января 1987"),
            ("01.09.01.1987", "9 января 1987"),
            ("03 - Концерт 1975", "1975 03"),
            ("Выпуск 09.01.1987", "выпуск 9 января 1987"),
        ],
    );
    assert_matches(
        false,
        &[
            ("эфир 2020-01-04.mp3", "01.04.2020, 1 4 2020, эфир 4"),
            ("эфир 12-10-45", "1945"),
            ("эфир 121045", "1945, 2012"),
        ],
    );
}

#[test]
fn part_is_one_value_with_its_number() {
    let notations = "часть 2, часть 02, ч.2, ч2, Часть №2, часть II, часть вторая, вторая часть, \
        2-я часть, 2 часть, часть номер 2, Part No. 2, часть N2, \
        part 2, Part two, chast 2, частина 2";
    for notation in notations.split(", ") {
        let name = format!("Хроника, выпуск 5, {notation}.mp3");
        assert_matches(true, &[(&name, notations), (&name, "выпуск 5 часть 2, хроника 5")]);
        assert_matches(false, &[(&name, "часть 5, выпуск 2, часть 12, глава 2")]);
    }
    assert_matches(
        true,
        &[
            ("2 сезон 5 серия", "сезон 2 серия 5"),
            ("Палата №6", "палата номер 6"),
            ("Палата номер 6", "Палата №6"),
            ("Лекция о музыке 02", "лекция 2, лекция"),
        ],
    );
    assert_matches(
        false,
        &[
            ("2 сезон 5 серия", "сезон 5"),
            ("Акт 1, сцена 3", "акт 3 сцена 1"),
            ("Кассета 14, сторона 2", "кассета 2"),
            ("01 Глава 2", "глава 1"),
            ("Часть 2 из 5", "часть 5"),
        ],
    );
}

#[test]
fn words_beside_a_number_match_in_any_order() {
    for (name, words) in [
        ("Чехов Палата номер 6", ["палата", "номер", "6"]),
        ("Чехов Палата номер 6", ["Чехов", "палата", "номер"]),
        ("Dr No 2", ["dr", "no", "2"]),
        ("Theresa May interview 2017", ["Theresa", "May", "2017"]),
        ("Ласковый май - Белые розы 1988", ["Ласковый", "май", "1988"]),
        ("Ласковый май 03 - Белые розы 1988", ["Ласковый", "май", "1988"]),
        ("12 Ласковый май, концерт 1988", ["12", "май", "1988"]),
        ("Марта Аргерих, концерт 3", ["Марта", "3", "Аргерих"]),
        ("Синяя книга, глава 3", ["Синяя", "книга", "3"]),
        ("Беседа о второй мировой", ["беседа", "второй", "мировой"]),
        ("XX век, лекция", ["лекция", "XX", "век"]),
    ] {
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            assert_matches(true, &[(name, &order.map(|index| words[index]).join(" "))]);
        }
    }
    assert_matches(
        false,
        &[
            ("Ласковый май - Белые розы 1988", "1988-05, 05.1988, May 1989, 5 мая"),
            ("Jan Hus 1987", "январь 1987"),
            ("01. Эфир 9 января 1987", "1 января, 1 января 1987"),
            ("Беседа о второй мировой", "2, беседа 3"),
        ],
    );
}

#[test]
fn each_number_of_a_range_or_a_list_is_a_day_or_a_part() {
    assert_matches(
        true,
        &[
            ("Путч 19-21 августа 1991", "19 августа 1991, 19.08.1991, 21 августа, 19-21 августа"),
            ("Путч 19–21.08.1991", "19 августа 1991, 1991-08-21"),
            ("Путч с 19 по 21 августа", "19 августа"),
            ("Штурм 3 и 4 октября 1993", "штурм 3 октября 1993, 04.10.1993"),
            ("Coup August 19-21, 1991", "August 21 1991, 19 August 1991"),
            ("Хроника выпуски 12, 13 и 15", "выпуск 12, выпуск 13, хроника выпуск 15"),
            ("Хроника 3-4 серии", "серия 3, серия 4"),
        ],
    );
    assert_matches(
        false,
        &[
            ("05 - 21 августа 1991", "5 августа 1991, 05.08.1991"),
            ("25-21 августа 1991", "25 августа 1991"),
            ("Выпуск 12 - 15 лет спустя", "выпуск 15"),
            ("Часть 2, 5 серия", "часть 5"),
            ("Часть 5-2", "часть 2"),
        ],
    );
}

#[test]
fn belarusian_month_makes_a_date_of_a_name() {
    assert_matches(
        true,
        &[
            ("Навіны 9 студзеня 1994", "09.01.1994, 9 января 1994, навіны 9 студзеня 1994"),
            ("Навіны 9 жніўня 2020", "2020-08-09, 9 жніўня, жніўня 2020"),
            ("Навіны/2020/травень/9 траўня", "09.05.2020"),
        ],
    );
    assert_matches(false, &[("Навіны 9 студзеня 1994", "09.02.1994, 9 лютага 1994")]);
    assert_eq!(Title::parse("Навіны 1 лютага 1994").numbers, [Ordinal::Date(1994, 2, 1)]);
    // A holder of an earlier release has these terms.
    assert_eq!(
        extract_terms("студзеня 1994"),
        [extract_terms("студзеня"), extract_terms("1994")].concat()
    );
}

#[test]
fn belarusian_surname_matches_its_forms() {
    let forms = "Быкаў, Быкава, Быкаву, Быкавым";
    assert_matches(true, &Vec::from_iter(forms.split(", ").map(|name| (name, forms))));
    assert_matches(
        true,
        &[("гутарка з Быкавым.mp3", "Быкаў"), ("інтэрвію з Някляевым", "Някляеў")],
    );
    assert_matches(false, &[("Быкавым", "бык"), ("Шоу", "шов")]);
}

#[test]
fn ukrainian_and_belarusian_prepositions_are_optional() {
    let queries = "розмова зі Стусом, розмова із Стусом, розмова та Стус, розмова пра Стуса";
    assert_matches(true, &[("Стус розмова.mp3", queries)]);
}

#[test]
fn hyphens_inside_a_word_are_optional() {
    assert_matches(
        true,
        &[
            ("Би-би-си новости.mp3", "Бибиси, бибиси новости, Би-би-си, Bibisi"),
            ("Бибиси новости.mp3", "Би-би-си, би би си новости"),
            ("Сиэнэн", "Си-эн-эн"),
            ("в Нью-Йорке", "Ньюйорк"),
        ],
    );
    assert_matches(false, &[("Дети - сад", "детисад"), ("Сиди", "си")]);
}

#[test]
fn word_with_the_same_stem_is_only_similar() {
    assert_eq!(find_rank("рот", &describe_file("рота")), Some(Rank::Similar));
}

#[test]
fn ukrainian_forms_and_romanizations_match() {
    assert_matches(
        true,
        &[
            ("Голодомор.mp3", "Holodomor, Golodomor"),
            ("у Львові.mp3", "Львів, Львова, Lviv, Львов"),
            ("Львів", "у Львові, Львова"),
            ("Київ", "Києва, Києві, Киев, Kyiv, Kiev"),
            ("Тернопіль", "Тернополя"),
            ("у Тернополі", "Тернопіль"),
            ("у Празі", "Прага, Praha"),
            ("Ігор і Богдан", "Ihor Bohdan"),
            ("Чайковський", "Чайковский, Чайковського"),
        ],
    );
}

#[test]
fn spelling_variants_of_a_word_match() {
    for variants in [
        "Боннэр, Боннер",
        "Наталья, Наталия, Наталии, Натальей",
        "Кирилл, Кирил",
        "Тэтчер, Тетчер",
        "Софья, София",
        "объявление, обьявление",
    ] {
        assert_matches(true, &Vec::from_iter(variants.split(", ").map(|name| (name, variants))));
    }
    assert_matches(false, &[("мэр", "мер, мера"), ("балл", "бал"), ("введение", "ведение")]);
}

#[test]
fn short_name_matches_with_either_e() {
    assert_matches(true, &[("Мэри Поппинс", "Мери, мери"), ("МЕРИ", "Мэри, мэри")]);
    assert_matches(true, &[("Дориан Грей", "Грэй"), ("Стэн Гетц", "Стен"), ("Клер", "Клэр")]);
    assert_matches(false, &[("Мэр Москвы", "Мер, мера"), ("Меры", "мэр, Мэры")]);
    assert_matches(false, &[("Поет Окуджава", "Поэт"), ("Его голос", "Эго")]);
}

#[test]
fn first_name_does_not_find_the_surname_in_any_letter_case() {
    for name in ["Иванов", "ИВАНОВ", "Интервью ИВАНОВ", "IVANOV"] {
        assert_matches(false, &[(name, "Иван, иван, ИВАН, Ивана, Ivan, ivan")]);
    }
    assert_matches(false, &[("интервью_иванов.mp3", "Иван, Ivan")]);
    assert_matches(
        false,
        &[("Иван", "иванов, Иванов"), ("Белый медведь и волк", "Волков, ВОЛКОВ")],
    );
    assert_matches(
        true,
        &[("Хор студентов", "студент, Студент"), ("ХОР СТУДЕНТОВ", "студенты, Студенты")],
    );
}

#[test]
fn ukrainian_dative_matches() {
    assert_matches(
        true,
        &[
            ("Пам'ятник Шевченкові", "Шевченко, Шевченка, Shevchenko"),
            ("Шевченко", "Шевченкові"),
            ("Лист Василеві Стусові", "Василь Стус"),
            ("Андрієві", "Андрій"),
        ],
    );
    assert_matches(false, &[("Шевченко", "Шевченков"), ("Шевченков", "Шевченко")]);
}

#[test]
fn national_romanizations_match_in_both_directions() {
    for (cyrillic, romanizations) in [
        ("Сахаров", "Sacharow, Sacharov, Saxarov"),
        ("Солженицын", "Solschenizyn, Soljenitsyne, Sołżenicyn"),
        ("Зиновьев", "Sinowjew, Zinoviev"),
        ("Ельцин", "Jelzin, Eltsine, Jelcyn"),
        ("Пушкин", "Puschkin, Pouchkine, Puszkin"),
        ("Хрущёв", "Chruschtschow, Khrouchtchev, Chruszczow"),
        ("Чехов", "Tschechow, Tchekhov, Czechow"),
        ("Голодомор", "Holodomor"),
        ("Бах", "Bach"),
    ] {
        assert_matches(true, &[(cyrillic, romanizations)]);
        let cases = romanizations.split(", ").map(|name| (name, cyrillic));
        assert_matches(true, &Vec::from_iter(cases));
    }
    assert_matches(true, &[("Sacharow", "Sakharov"), ("Čechov", "Чехов")]);
    assert_matches(true, &[("Sakharov", "Sacharow, Sacharov"), ("Akhmatova", "Achmatowa")]);
    assert_matches(false, &[("Khanna", "Channa")]);
    assert_matches(
        false,
        &[
            ("Sorin", "Зорин"),
            ("Зорин", "Sorin"),
            ("cheating", "heating"),
            ("chopping", "shopping"),
        ],
    );
}

#[test]
fn date_may_be_divided_among_directories() {
    let describe_path = |path: &str| {
        let (directory, name) = path.rsplit_once('/').unwrap();
        FileInfo { directory: directory.into(), ..describe_file(name) }
    };
    for path in [
        "2027/январь/07 эфир.mp3",
        "2027/01/07.mp3",
        "Архив 2027/01 Январь/07/эфир.mp3",
        "2027-01/07_эфир.mp3",
        "Январь 2027 года/7-го, эфир.mp3",
        "2027/Эфиры/эфир 7 января.mp3",
        "2027/эфир 07.01.mp3",
        "2027/7 января/01 эфир.mp3",
    ] {
        let file = describe_path(path);
        for query in ["7 января 2027", "2027-01-07", "январь 2027", "7 января"] {
            assert!(is_match(query, &file), "{path}, {query}");
        }
        for query in ["1 января 2027", "1 июля 2027", "7 января 2026"] {
            assert!(!is_match(query, &file), "{path}, {query}");
        }
    }
    assert!(!is_match("7 января 2027", &describe_path("2027/январь/Концерт/07 песня.mp3")));
    assert!(!is_match("июль 2027", &describe_path("2027/07 песня.mp3")));
}

#[test]
fn abbreviations_and_letters_of_the_other_script_match() {
    assert_matches(
        true,
        &[
            ("Д.Д.Т.mp3", "ДДТ, Д.Д.Т., DDT"),
            ("ДДТ - Осень", "Д.Д.Т. осень, д. д. т"),
            ("Б.Г. Концерт", "БГ, Б.Г."),
            ("\u{43}ахаров", "Сахаров, Sakharov"),
            ("Сахаров", "\u{43}\u{61}харов"),
            ("\u{421}hopin", "Chopin"),
            ("Ки\u{69}в", "Київ"),
            ("\u{425}\u{425} съезд, том \u{406}\u{406}", "XX съезд, том 2"),
        ],
    );
    assert_matches(false, &[("А.Д. Сахаров", "ад"), ("Д.Д.Т. Осень", "Д.Т.П. осень")]);
}

#[test]
fn initials_and_the_word_year_are_optional() {
    assert_matches(
        true,
        &[
            ("Интервью 1975.mp3", "интервью 1975 год, интервью 1975 года, интервью 1975г., 1975-й"),
            ("Сахаров", "А. Сахаров, А.Д.Сахаров, Сахаров А. Д., а сахаров, A. Sakharov"),
            ("А.Д. Сахаров", "А.Д., А. Д. Сахаров"),
            ("Оруэлл", "Дж. Оруэлл"),
        ],
    );
    assert_matches(
        false,
        &[
            ("Новый 1975", "новый год 1975"),
            ("Они.mp3", "Мы.mp3"),
            ("Пётр III", "Пётр I"),
            ("5a", "5b"),
        ],
    );
}

#[test]
fn exact_words_rank_first() {
    for (name, query, expected) in [
        ("Ёлка, Dvořák", "елка dvorak", Rank::Exact),
        ("Андрей Сахаров 1975", "А. Сахаров в 1975 году", Rank::Exact),
        ("Б. Сахаров", "А. Сахаров", Rank::Similar),
        ("о Сахарове", "Сахаров", Rank::Similar),
        ("Sakharov", "Сахаров", Rank::Similar),
    ] {
        assert_eq!(find_rank(query, &describe_file(name)), Some(expected), "{name}, {query}");
    }
}

#[test]
fn mismatch_names_the_missing_words() {
    let query = Query::parse("Россия эфир 01.04.2020");
    let mismatch = query.rank_file(&describe_file("роса эфир 2020-01-04")).unwrap_err();
    assert_eq!(mismatch.missing_words, ["Россия", "01.04.2020"]);
}

#[test]
fn cut_text_may_have_held_a_missing_word() {
    let rank_file = |query, name: &str| Query::parse(query).rank_file(&describe_file(name)).ok();
    let name = format!("Хроника {} часть 1…", "слово ".repeat(40));
    assert_eq!(rank_file("хроника", &name), Some(Rank::Exact));
    assert_eq!(rank_file("хроника Сахаров", &name), Some(Rank::Partial));
    assert_eq!(rank_file("хроника часть 1", &name), Some(Rank::Partial));
    assert_eq!(rank_file("Сахаров", &name), Some(Rank::Unconfirmed));
    assert_eq!(rank_file("хроника Сахаров", "Хроника…"), None);
    assert_eq!(rank_file("хроника Сахаров", name.trim_end_matches('…')), None);
}

#[test]
fn cut_name_keeps_its_last_number() {
    let name = format!("{}часть 12 из 30, запись.mp3", "слово ".repeat(30));
    let cut = cut_name(&name, 255);
    assert!(cut.len() <= 255 && cut.ends_with(" часть 12 из 30.mp3"), "{cut}");
    assert_eq!(Query::parse("часть 12").rank_file(&describe_file(&cut)), Ok(Rank::Exact));
    assert_eq!(Query::parse("слово запись").rank_file(&describe_file(&cut)), Ok(Rank::Partial));
    assert_eq!(cut_name(&cut, 255), cut);
    assert!(cut_name(&format!("{}12.mp3", "я".repeat(200)), 255).ends_with("я12.mp3"));
}

#[test]
fn cut_name_keeps_its_extension() {
    let name = cut_text(&format!("{}Сахаров.flac", "слово ".repeat(30)), 255).into_owned();
    assert!(name.len() <= 255 && name.ends_with("….flac"), "{name}");
    assert_eq!(Query::parse("flac Сахаров").rank_file(&describe_file(&name)), Ok(Rank::Partial));
}

#[test]
fn directory_is_searchable() {
    let file = FileInfo {
        directory: "Автор - Книга/Часть 1".into(), ..describe_file("02.mp3")
    };
    assert!(is_match("автор", &file) && is_match("книга часть 1 02", &file));
    assert!(!is_match("часть 2", &file));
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
    fn file_with_values_is_found_by_its_name(
        name in "((часть|ч|мая|года|А|i|я|a1b2|1987|19870109|01|9|87|эфир)(|[-. _]|\\. | - )){1,8}",
    ) {
        prop_assert!(is_match(&name, &describe_file(&name)));
    }

    #[test]
    fn query_terms_ignore_case(query in "[a-zа-яёα-ωà-ö0-9 '_]{0,30}") {
        prop_assert_eq!(extract_terms(&query), extract_terms(&query.to_uppercase()));
    }
}
