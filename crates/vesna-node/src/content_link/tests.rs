use super::*;

const DIGITS: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

const SURROUNDINGS: &[(&str, &str)] = &[
    ("", ""),
    ("[08.01.2027 12:40] Анна: вот запись? ", "\n-- \nАнна, отправлено с телефона"),
    ("Anna, [8 Jan 2027 at 12:40:05]:\r\n> ", "\r\n\r\nSent from mail.example.org"),
    ("Слушай: «", "»."),
    ("(see ", ")."),
    ("<", ">"),
    ("\"", "\","),
    ("[запись](", ")"),
    ("\u{feff}`", "`\u{200e}"),
    ("**", "**!"),
    ("ссылка:", "… 12 30"),
    ("‘", "’"),
    ("「", "」。"),
    ("", "—слушай"),
    ("", "🙂"),
    ("", ",а это другое"),
    ("", "\nanna.smith"),
];

fn create_link(name: Option<&str>) -> ContentLink {
    ContentLink { hash: DIGITS.parse().unwrap(), name: name.map(str::to_owned) }
}

const NAMES: [&str; 4] =
    ["Эфир (часть 1) + 100% & ещё.mp3", "a.mp3", "Dr.Zhivago.flac", "Vol.one 1.vesna-collection"];
const TITLES: [&str; 6] =
    ["Вечерний эфир (1/2) 100%?", "The news.", "News", "RadioFree", "Talk-show 24", "Я"];

fn list_checked_links() -> Vec<(String, Link)> {
    let content_links = NAMES.map(|name| create_link(Some(name)));
    let content_links = content_links.map(|link| (link.to_string(), Link::Content(link)));
    let stable_links =
        TITLES.map(create_stable_link).map(|link| (link.to_string(), Link::Stable(link)));
    content_links.into_iter().chain(stable_links).collect()
}

/// Returns the links as releases 0.1.0 to 0.2.1 printed them.
fn list_earlier_links() -> Vec<(String, Link)> {
    let content_links = NAMES.map(|name| {
        let encoded: String = form_urlencoded::byte_serialize(name.as_bytes()).collect();
        (format!("vesna:{DIGITS}?name={encoded}"), Link::Content(create_link(Some(name))))
    });
    let mut links = Vec::from(content_links);
    links.push((format!("vesna:{DIGITS}"), Link::Content(create_link(None))));
    for (encoded, title) in [
        ("%D0%AD%D1%84%D0%B8%D1%80%20%281-2%29%20100%25%3F", "Эфир (1/2) 100%?"),
        ("The%20news%2E", "The news."),
        ("News", "News"),
        ("RadioFree", "RadioFree"),
        ("Radio%46ree", "RadioFree"),
    ] {
        let link = create_stable_link(title);
        // Release 0.2.0 printed a key without its checksum.
        for key in [
            link.key.to_string(),
            link.key.to_string()[..PublisherKey::PREFIX.len() + 64].to_owned(),
        ] {
            links.push((format!("vesna:{key}/{encoded}"), Link::Stable(link.clone())));
        }
    }
    links
}

#[test]
fn link_of_any_release_is_found_in_a_message() {
    let bare_hash = (DIGITS.to_owned(), Link::Content(create_link(None)));
    let links = [list_checked_links(), list_earlier_links()].concat();
    for (token, link) in links.iter().chain([&bare_hash]) {
        for (before, after) in SURROUNDINGS {
            let text = format!("{before}{token}{after}");
            assert_eq!(text.parse().as_ref(), Ok(link), "{text:?}");
        }
    }
    let remarks =
        [" - listen", " is the link", ": listen", " слушай", "\n2. Another", " #radio", " @anna"];
    let marks = ["/", "&nbsp;", ",5", ":-)", "=)", " https://example.org/a%20b"];
    for (token, link) in &links {
        let texts = remarks.iter().chain(&marks).map(|after| format!("{token}{after}"));
        let templates = ["[LINK](LINK)", "[url]LINK[/url]", "(LINK)and", "LINK LINK"];
        for text in texts.chain(templates.map(|template| template.replace("LINK", token))) {
            assert_eq!(text.parse().as_ref(), Ok(link), "{text:?}");
        }
    }
}

#[test]
fn link_has_one_encoding_and_is_stored_in_either_form() {
    let link = create_link(Some("Эхо 1.mp3")).to_string();
    assert_eq!(link, format!("vesna:{DIGITS}:%D0%AD%D1%85%D0%BE%201.mp3/73c4f6f2"));
    for (text, link) in [list_checked_links(), list_earlier_links()].concat() {
        if let Link::Stable(link) = link {
            assert_eq!(serde_json::from_value::<StableLink>(text.into()).unwrap(), link);
        }
    }
}

#[test]
fn cut_wrapped_or_altered_link_never_gives_another_name_or_title() {
    for (token, link) in list_checked_links() {
        let text_start = token.rfind(':').unwrap() + 1;
        for index in SCHEME.len() + MIN_DAMAGED_DIGIT_COUNT..token.len() {
            let (start, end) = token.split_at(index);
            let other = if end.starts_with('1') { '2' } else { '1' };
            for text in [
                start.to_owned(),
                format!("{start}\n> {end}"),
                format!("{start}{other}{}", &end[1..]),
            ] {
                let parsed = text.parse::<Link>();
                let is_unnamed =
                    matches!(parsed, Ok(Link::Content(ContentLink { name: None, .. })));
                let is_harmless =
                    index <= text_start && (is_unnamed || parsed.as_ref() == Ok(&link));
                assert!(parsed.is_err() || is_harmless, "{text:?} gives {parsed:?}");
            }
        }
    }
}

#[test]
fn link_survives_decoded_letters_and_invisible_characters() {
    let link = create_stable_link("Вечерний эфир");
    let token = link.to_string();
    let checksum = &token[token.rfind('/').unwrap()..];
    let decoded = format!("vesna:{}:Вечерний%20эфир{checksum}слушай", link.key);
    for text in [decoded, token.replace('%', "\u{200b}%")] {
        assert_eq!(text.parse(), Ok(Link::Stable(link.clone())), "{text:?}");
    }
}

#[test]
fn name_has_the_directories_that_it_does_not_repeat() {
    let long_directory = format!("{}/Volume 2", "a".repeat(240));
    for (directory, name, expected) in [
        ("Book/Volume 2", "01.mp3", Some("Book - Volume 2 - 01.mp3")),
        ("Radio/News", "News 5.mp3", Some("Radio - News 5.mp3")),
        (&long_directory, "01.mp3", Some("Volume 2 - 01.mp3")),
        ("", "01.mp3", Some("01.mp3")),
        ("Book", "", None),
    ] {
        let link = ContentLink::from_path(DIGITS.parse().unwrap(), directory, name);
        assert_eq!(link, create_link(expected));
    }
}

#[test]
fn other_spellings_are_accepted() {
    for (text, name) in [
        (format!("VESNA:{}", DIGITS.to_uppercase()), None),
        (format!("vesna://{DIGITS}/"), None),
        (format!("Vesna: {DIGITS}"), None),
        (format!("vesna:{DIGITS}спасибо"), None),
        (format!("vesna:{DIGITS}?name=a. !!!"), Some("a")),
        (format!("vesna:{DIGITS}?name=a%20b.mp3#top"), Some("a b.mp3")),
        (format!("vesna:{DIGITS}?name=a%20b(1).mp3)."), Some("a b(1).mp3")),
        (format!("vesna:{DIGITS}?name=%D0%AD\n%D1%84.mp3"), None),
        (format!("vesna:{DIGITS}?name=news.mp3\nother.mp3"), Some("news.mp3")),
        (format!("vesna:{DIGITS}?name=news.wv 100%"), Some("news.wv")),
        (format!("vesna:{DIGITS}?name=Эфир.mp3."), Some("Эфир.mp3")),
        (format!("vesna:{DIGITS}?name=%D0%AD%D1"), None),
    ] {
        assert_eq!(text.parse(), Ok(create_link(name)), "{text:?}");
    }
}

#[test]
fn heading_that_ends_with_the_scheme_hides_no_bare_hash() {
    let hashes = [0xab, 0xcd, 0xef].map(|byte| ContentHash([byte; 32]));
    let expected = Vec::from(hashes.map(|hash| Link::Content(hash.into())));
    for (space, separator) in [("\n", "\n"), (" ", ", "), ("\r\n> ", "\r\n> ")] {
        let list = hashes.map(|hash| hash.to_string()).join(separator);
        let text = format!("Записи в Vesna:{space}{list}");
        assert_eq!(Link::find_all(&text).unwrap(), expected, "{text:?}");
    }
}

#[test]
fn every_link_of_a_message_is_found_once() {
    let other = ContentLink::from(ContentHash([0xab; 32]));
    let link = create_link(Some("a.mp3"));
    let text = format!("1. {link}\n2. {other},{link}");
    assert_eq!(Link::find_all(&text), Ok([link, other].map(Link::Content).into()));
    assert_eq!(text.parse::<ContentLink>(), Err(LinkError::SeveralLinks { link_count: 2 }));
}

fn create_stable_link(title: &str) -> StableLink {
    StableLink::new(vesna_store::SigningKey::from_seed(&[1; 32]).public_key(), title)
}

#[test]
fn title_without_a_checksum_may_be_decoded_and_is_refused_if_it_seems_cut() {
    for (typed, title) in [
        ("Вечерний%20эфир, слушай", Some("Вечерний эфир")),
        ("BBC%20по-русски", Some("BBC по-русски")),
        ("%D0%AFслушай", Some("Я")),
        ("Вечернии\u{306}%20эфир", Some("Вечерний эфир")),
        ("Эфир\nАнна", Some("Эфир")),
        ("Вечерний эфир", None),
        ("Evening%20\nnews", None),
        ("Radio\nFree", None),
        ("Radio\r\n> Free is the programme", None),
        ("Evening%20ne\nws.", None),
        ("Radio\n-1", None),
        ("Radio\n24", None),
        ("Эф\nир", None),
        ("Radio\n\nFree", Some("Radio")),
        ("Radio\nслушайте", Some("Radio")),
        ("Radio\nhttps://example.org", Some("Radio")),
        ("Evening\n> %20news", None),
        ("Evening%2\n0news", None),
        ("Evening%20news%20(1991)", None),
        ("Vol.%202", None),
        ("Radio%20a.org", None),
        ("Radio%20Anna’s", None),
        ("Эхо%20«Вечер»", None),
        ("News%201991–1992", None),
        ("", None),
    ] {
        let text = format!(
            "VESNA://{}/{typed}",
            create_stable_link("News").key.to_string().to_uppercase()
        );
        let expected = title.map(|title| Link::Stable(create_stable_link(title)));
        assert_eq!(text.parse(), expected.ok_or(LinkError::DamagedStableLink), "{typed:?}");
    }
    let [first, second] = ["News", "Music"].map(create_stable_link);
    let links = Link::find_all(&format!("{first} and {second} too"));
    assert_eq!(links, Ok([first, second].map(Link::Stable).into()));
}

#[test]
fn damaged_stable_link_is_refused() {
    let text = create_stable_link("Эфир").to_string();
    let mistyped = text.replacen("key-8", "key-9", 1);
    for text in [&text[..40], &text[..80], &text[..81], &text[..84], &mistyped] {
        assert_eq!(text.parse::<Link>(), Err(LinkError::DamagedStableLink), "{text:?}");
    }
}

#[test]
fn damaged_link_beside_a_valid_one_is_refused() {
    let valid = "ab".repeat(32);
    for index in 0..DIGITS.len() {
        let (start, end) = (&DIGITS[..index], &DIGITS[index + 1..]);
        for damaged in [format!("{start}O{end}"), format!("{start}{end}")] {
            for scheme in ["", "vesna:"] {
                let text = format!("Part 1: {scheme}{valid}\nPart 2: {scheme}{damaged}.");
                assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
            }
        }
        let text = format!("vesna:{valid} vesna:{start}\n{end}");
        assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
    }
    let text = format!("vesna:{valid} vesma:{DIGITS}");
    assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink));
    let text = format!("vesna:{valid}?name={DIGITS}0.mp3 https://example.org/{DIGITS}0");
    assert_eq!(Link::find_all(&text).unwrap().len(), 1);
}

#[test]
fn encoded_wrapped_or_shortened_link_beside_a_valid_one_is_refused() {
    let valid = "ab".repeat(32);
    for text in [
        format!("vesna%3A{DIGITS}\nvesna:{valid}"),
        format!("vesna：{DIGITS}\nvesna:{valid}"),
        format!("Vesna : {DIGITS}\nvesna:{valid}"),
        format!("{}\n{}\n{valid}", &DIGITS[..32], &DIGITS[33..]),
        format!("{}…\n{valid}", &DIGITS[..40]),
    ] {
        assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
    }
    let text = format!("[{}…](vesna:{DIGITS}) ?url=vesna%3A{DIGITS}", &DIGITS[..20]);
    assert_eq!(text.parse(), Ok(create_link(None)));
}

#[test]
fn damaged_codes_are_refused_and_words_are_not() {
    for (text, expected) in [
        (format!("vesna:{}", &DIGITS[1..]), LinkError::DamagedLink),
        (format!("vesna:{DIGITS}0"), LinkError::DamagedLink),
        (format!("vesna:{DIGITS} vesna:{}", &DIGITS[..20]), LinkError::DamagedLink),
        (format!("http:{DIGITS}"), LinkError::DamagedLink),
        (DIGITS[1..].to_owned(), LinkError::DamagedLink),
        ("x7k2m9qw4tz8r5v3n6jp".repeat(3), LinkError::UnexpectedInvite),
    ] {
        assert_eq!(Link::find_all(&text), Err(expected), "{text:?}");
    }
    for text in ["", "Vesna: интервью 1975", "RadioSvoboda19680821part1", "face 1234"] {
        assert_eq!(Link::find_all(text), Ok(Vec::new()), "{text:?}");
    }
}
