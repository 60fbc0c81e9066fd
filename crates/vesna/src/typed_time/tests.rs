use super::*;

/// It is Sunday, at 17:20 in Berlin.
fn get_now() -> Zoned {
    let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    "2027-01-10T16:20:30Z".parse::<Timestamp>().unwrap().to_zoned(zone)
}

fn parse(text: &str) -> Result<String, TimeError> {
    parse_time(text, &get_now()).map(|time| time.timestamp().strftime("%F %R").to_string())
}

#[test]
fn times_are_read_as_people_type_them() {
    for (texts, expected_utc) in [
        (
            &[
                " 18:00 ",
                "6pm",
                "6 PM",
                "6:00 p.m.",
                "в 6 вечера",
                "today at 18:00",
                "sunday 18:00",
                "17:00 UTC",
                "20:00 MSK",
                "20:00 по Москве",
                "20:00 utc+3",
                "22:30 +05:30",
                "12:00 -05:00",
                "19:00 Europe/Kiev",
                "2027-01-10T17:00:00Z",
                "2027-01-10T20:00+03:00",
            ][..],
            "2027-01-10 17:00",
        ),
        (
            &[
                "7:05",
                "tomorrow 7:05am",
                "Завтра в 07:05",
                "Mon 7:05",
                "on Monday, at 7:05",
                "в понедельник в 7:05",
                "2027-01-11 07:05",
                "11.01.2027 7:05",
                "11.01 07:05",
            ],
            "2027-01-11 06:05",
        ),
        (&["12am", "0:00", "12 ночи"], "2027-01-10 23:00"),
        (&["sunday 9:00"], "2027-01-17 08:00"),
        (&["now", "сейчас", "17:20"], "2027-01-10 16:20"),
        (&["in 90 minutes", "in 1h30m", "через 1 час 30 минут"], "2027-01-10 17:50"),
        (&["in an hour", "через час"], "2027-01-10 17:20"),
    ] {
        for text in texts {
            assert_eq!(parse(text).as_deref(), Ok(expected_utc), "{text:?}");
        }
    }
}

#[test]
fn doubtful_and_past_times_are_refused() {
    for text in [
        "",
        "6",
        "1800",
        "18:0",
        "25:00",
        "13pm",
        "tomorrow",
        "2027-01-11",
        "11.01.27",
        "01/11/2027 18:00",
        "30.02 18:00",
        "18:00 EST",
        "18:00 +99",
        "in",
        "in 2",
        "in -2h",
        "t",
        "утра",
        "11 ночи",
    ] {
        assert_eq!(parse(text), Err(TimeError::InvalidTime { text: text.into() }));
    }
    // The clocks skip the first, and show the second twice.
    for text in
        ["28.03 02:30", "31.10 02:30", "tomorrow 12am", "завтра в 2 ночи", "tomorrow 9:00 +09:00"]
    {
        assert_eq!(parse(text), Err(TimeError::AmbiguousTime { text: text.into() }));
    }
    for text in ["17:00", "today 9:00", "09.01 18:00", "2026-01-11 18:00", "16:00 UTC"] {
        assert!(matches!(parse(text), Err(TimeError::TimeHasPassed { .. })), "{text:?}");
    }
    assert!(matches!(parse("2072-01-11 18:00"), Err(TimeError::TimeTooFar { .. })));
}

#[test]
fn unknown_local_zone_refuses_only_the_times_that_need_it() {
    let now = get_now().with_time_zone(TimeZone::unknown());
    for text in ["18:00", "31.01 18:00", "fri 6pm"] {
        assert_eq!(parse_time(text, &now), Err(TimeError::UnknownTimeZone { text: text.into() }));
    }
    for text in ["now", "in 2h", "31.01 18:00 UTC", "2027-01-31T18:00Z"] {
        assert_eq!(parse_time(text, &now).unwrap(), parse_time(text, &get_now()).unwrap());
    }
}

/// Returns ways in which somebody at `now` may write `time`, whether or not the grammar has them.
fn list_notations(time: &Zoned, now: &Zoned) -> Vec<String> {
    let format = |pattern: &str| time.strftime(pattern).to_string();
    let day_count = now.date().until(time.date()).unwrap().get_days();
    let mut days =
        Vec::from(["%F", "%d.%m", "%d.%m.%Y", "%d.%m.%y", "%d/%m", "%b %-d"].map(format));
    match (day_count, time.hour()) {
        (0, 18..) => days.extend(["tonight".into(), "сегодня вечером".into()]),
        (1, 0..=2) => days.extend(["tonight".into(), "сегодня ночью".into()]),
        (1, _) => days.extend(["tomorrow".into(), "завтра".into()]),
        (2..=6, _) => days.push(format("%a")),
        (7..=13, _) => days.push(format("next %A")),
        _ => {}
    }
    let mut clocks = Vec::from(["%R", "%H.%M", "%H-%M", "%R-00", "%Hh%M", "%-I:%M%P"].map(format));
    match time.hour() {
        0 => clocks.push(format("в 12:%M ночи")),
        13..=16 => clocks.push(format("в %-I:%M дня")),
        17.. => clocks.push(format("в %-I:%M вечера")),
        _ => {}
    }
    let mut texts = Vec::new();
    for day in &days {
        texts.extend(
            clocks.iter().flat_map(|clock| [format!("{day} {clock}"), format!("{clock} {day}")]),
        );
        // A day alone says at least that the release is not before that day.
        texts.extend(Some(day.clone()).filter(|_| time.time() == Time::midnight()));
        texts.extend(day.starts_with("tonight").then(|| format("tonight %-I:%M")));
        texts.extend(["UTC", "Asia/Tokyo"].map(|name| {
            let other = time.with_time_zone(find_zone(name).unwrap());
            format!("{} {name}", other.strftime("%F %R"))
        }));
    }
    let previous_day = time.yesterday().unwrap();
    if time.time() == Time::midnight() {
        texts.extend(
            ["%F 12am", "%d.%m в 12 ночи"].map(|own| previous_day.strftime(own).to_string()),
        );
    }
    texts
}

#[test]
fn time_in_any_notation_is_read_as_it_was_meant_or_refused() {
    let mut accepted_count = 0;
    for zone_name in ["Europe/Moscow", "Europe/Berlin", "America/New_York"] {
        for now_text in
            ["2027-01-10T02:00", "2027-03-27T07:00", "2027-10-30T17:00", "2027-12-31T23:00"]
        {
            let now = now_text.parse::<jiff::civil::DateTime>().unwrap();
            let now = now.to_zoned(find_zone(zone_name).unwrap()).unwrap();
            for step_count in (1..100).chain((100..2000).step_by(11)) {
                let time = now.checked_add(SignedDuration::from_mins(30 * step_count)).unwrap();
                for text in list_notations(&time, &now) {
                    let Ok(result) = parse_time(&text, &now) else { continue };
                    assert_eq!(result, time, "{text:?} at {now}");
                    accepted_count += 1;
                }
            }
        }
    }
    assert!(accepted_count > 20_000, "{accepted_count}");
}

#[test]
fn duration_in_any_notation_is_read_as_it_was_meant_or_refused() {
    const DAY_MINUTES: i64 = 24 * 60;
    for (texts, minutes) in [
        (&["через 1,5 часа", "in 1.5h", "in 1 1/2 hours", "in 1:30", "через полтора часа"][..], 90),
        (&["2h", "2 ч", "+2h", "через 2 ч."], 120),
        (&["3 дня", "3d", "через 3 дня", "in 2d 24h"], 3 * DAY_MINUTES),
        (&["in 2m", "in 2 months", "через 2 мес", "in 1 440h"], 60 * DAY_MINUTES),
        (&["in days", "через дня 2"], 2 * DAY_MINUTES),
    ] {
        for text in texts {
            let Ok(time) = parse_time(text, &get_now()) else { continue };
            assert_eq!(time.duration_since(&get_now()).as_mins(), minutes, "{text:?}");
        }
    }
}
