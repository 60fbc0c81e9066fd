//! A future time, as people type it in English or Russian.
//!
//! A doubt gives an error or the later time, since nothing may become public earlier than was meant.

use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, ToSpan, Zoned};
use serde::Serialize;
use vesna_node::{Cause, ErrorKind};

/// A time in the current minute counts as now.
const PAST_TOLERANCE: SignedDuration = SignedDuration::from_mins(1);

/// A time of day that has passed by less than this is a late user's, and does not mean tomorrow.
const LATE_LIMIT: SignedDuration = SignedDuration::from_hours(3);

const MAX_DELAY: SignedDuration = SignedDuration::from_hours(366 * 24);

/// The first three letters of each name. "мая" is the genitive of "май".
const MONTHS: [&[&str]; 12] = [
    &["jan", "янв"],
    &["feb", "фев"],
    &["mar", "мар"],
    &["apr", "апр"],
    &["may", "май", "мая"],
    &["jun", "июн"],
    &["jul", "июл"],
    &["aug", "авг"],
    &["sep", "сен"],
    &["oct", "окт"],
    &["nov", "ноя"],
    &["dec", "дек"],
];
const WEEKDAYS: [&[&str]; 7] = [
    &["mon", "пон", "пн"],
    &["tue", "вто", "вт"],
    &["wed", "сре", "ср"],
    &["thu", "чет", "чт"],
    &["fri", "пят", "пт"],
    &["sat", "суб", "сб"],
    &["sun", "вос", "вс"],
];

/// Why a text is not a time for a publication.
#[derive(Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum TimeError {
    #[error(
        "{text:?} is not a time, such as 18:00, \"tomorrow 6pm\", \"2027-01-31 18:00 UTC\", \"in 2h\" or now"
    )]
    InvalidTime { text: String },
    #[error("{time} has passed; give a later day, or now")]
    TimeHasPassed { time: String },
    #[error("{time} is more than a year ahead")]
    TimeTooFar { time: String },
}

impl Cause for TimeError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

#[derive(Clone, Copy)]
enum Day {
    /// So many days after today.
    Relative(i8),
    /// From Monday, which is 0.
    Weekday(usize),
    /// The year, the month and the day.
    Calendar(Option<i16>, i8, i8),
}

/// Returns the time that `text` names. It is in the zone of `now`, unless `text` has another.
pub(crate) fn parse_time(text: &str, now: &Zoned) -> Result<Zoned, TimeError> {
    let time = read_time(text.trim(), now)
        .ok_or_else(|| TimeError::InvalidTime { text: text.to_owned() })?;
    match time.duration_since(now) {
        delay if delay <= -PAST_TOLERANCE => {
            Err(TimeError::TimeHasPassed { time: format_time(&time) })
        }
        delay if delay > MAX_DELAY => Err(TimeError::TimeTooFar { time: format_time(&time) }),
        _ => Ok(time),
    }
}

/// Returns `time` with its weekday, and the name and the offset of its zone.
pub(crate) fn format_time(time: &Zoned) -> String {
    let text = time.strftime(if time.second() == 0 { "%a %F %R" } else { "%a %F %T" });
    match time.time_zone().iana_name() {
        Some("UTC" | "Etc/UTC") => format!("{text} UTC"),
        Some(name) => format!("{text} {name} (UTC{})", time.strftime("%:z")),
        None => format!("{text} UTC{}", time.strftime("%:z")),
    }
}

fn read_time(text: &str, now: &Zoned) -> Option<Zoned> {
    if let Ok(timestamp) = text.parse::<Timestamp>() {
        return Some(timestamp.to_zoned(now.time_zone().clone()));
    }
    let text = text.to_lowercase().replace(',', " ");
    let mut words = Vec::from_iter(
        text.split_whitespace()
            .filter(|word| !["at", "on", "в", "во", "по", "г.", "года"].contains(word)),
    );
    match words[..] {
        ["now" | "сейчас"] => return Some(now.clone()),
        ["in" | "через", ref rest @ ..] => {
            return now.checked_add(read_duration(&rest.concat())?).ok();
        }
        [word] if word.starts_with('+') => return now.checked_add(read_duration(&word[1..])?).ok(),
        _ => {}
    }
    let mut now = now.clone();
    if let Some(zone) = read_zone(words.last()?) {
        now = now.with_time_zone(zone);
        words.pop();
    }
    if let [word] = words[..]
        && let Some((date, time)) = word.split_once('t')
    {
        words = vec![date, time];
    }
    // The time of day is the last word or two, or else the first.
    let (time, day) = (1..=words.len().min(2)).find_map(|count| {
        [words.split_at(words.len() - count), (&words[count..], &words[..count])]
            .into_iter()
            .find_map(|(day, time)| {
                let day = if day.is_empty() { None } else { Some(read_day(day)?) };
                let has_suffix = count == 1 || time[1].starts_with(char::is_alphabetic);
                Some((read_time_of_day(&time.concat()).filter(|_| has_suffix)?, day))
            })
    })?;
    select_date(day, time, &now)
}

fn select_date(day: Option<Day>, time: Time, now: &Zoned) -> Option<Zoned> {
    let to_zoned =
        |date: Date| now.time_zone().to_ambiguous_zoned(date.to_datetime(time)).later().ok();
    let add_days = |count: i8| to_zoned(now.date().checked_add(count.days()).ok()?);
    let select_next = |first: Zoned, second: Option<Zoned>| {
        if now.duration_since(&first) < LATE_LIMIT { Some(first) } else { second }
    };
    match day {
        None => select_next(add_days(0)?, add_days(1)),
        Some(Day::Relative(count)) => add_days(count),
        Some(Day::Weekday(index)) => {
            let count = (index as i8 - now.weekday().to_monday_zero_offset()).rem_euclid(7);
            select_next(add_days(count)?, add_days(count + 7))
        }
        Some(Day::Calendar(year, month, day)) => {
            // In December, January is the next year's. Yesterday's date is a mistake.
            let default_year = now.year() + i16::from(month + 1 < now.month());
            to_zoned(Date::new(year.unwrap_or(default_year), month, day).ok()?)
        }
    }
}

/// Reads `18:00`, `18.00`, `18:00:30`, `18h`, `6pm`, `6:30p.m.` or `6вечера`.
fn read_time_of_day(text: &str) -> Option<Time> {
    let (digits, suffix) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let parts = Vec::from_iter(digits.split([':', '.']));
    let numbers = parts.iter().map(|part| part.parse::<u8>().ok().filter(|_| part.len() <= 2));
    let numbers = Vec::from_iter(
        numbers.collect::<Option<Vec<u8>>>()?.into_iter().map(|number| number as i8),
    );
    let is_complete = parts.len() <= 3
        && parts[1..].iter().all(|part| part.len() == 2)
        && !(parts.len() == 3 && digits.contains('.'));
    let hour = match (&*suffix.replace('.', ""), numbers[0]) {
        ("", hour) if parts.len() > 1 => hour,
        ("h" | "ч" | "часов", hour) => hour,
        ("am" | "утра" | "ночи", hour @ 1..=12) if suffix != "ночи" || !(6..12).contains(&hour) => {
            hour % 12
        }
        ("pm" | "дня" | "вечера", hour @ 1..=12) if suffix != "вечера" || hour != 12 => {
            hour % 12 + 12
        }
        _ => return None,
    };
    let get_number = |index: usize| numbers.get(index).copied().unwrap_or(0);
    Time::new(hour, get_number(1), get_number(2), 0).ok().filter(|_| is_complete)
}

/// A date with slashes is refused, since its order depends on the country.
fn read_day(words: &[&str]) -> Option<Day> {
    let find_name = |names: &[&[&str]], word: &str| {
        let prefix = String::from_iter(word.trim_end_matches('.').chars().take(3));
        names.iter().position(|spellings| spellings.contains(&&*prefix))
    };
    let read_year = |text: &str| {
        text.parse::<i16>().ok().map(|year| if year < 100 { year + 2000 } else { year })
    };
    let read_date = |year: Option<&str>, month: i8, day: &str| {
        let day = day.trim_end_matches(['s', 't', 'n', 'd', 'r', 'h']).parse().ok()?;
        Some(Day::Calendar(year.map_or(Some(None), |year| read_year(year).map(Some))?, month, day))
    };
    match *words {
        ["today" | "tonight" | "сегодня"] => Some(Day::Relative(0)),
        ["tomorrow" | "завтра"] => Some(Day::Relative(1)),
        ["послезавтра"] => Some(Day::Relative(2)),
        [word] => {
            match (&Vec::from_iter(word.split('-'))[..], &Vec::from_iter(word.split('.'))[..]) {
                (&[year, month, day], _) if year.len() == 4 => {
                    read_date(Some(year), month.parse().ok()?, day)
                }
                (_, &[day, month, year]) => read_date(Some(year), month.parse().ok()?, day),
                (_, &[day, month]) => read_date(None, month.parse().ok()?, day),
                _ => find_name(&WEEKDAYS, word).map(Day::Weekday),
            }
        }
        [first, second, ref year @ ..] if year.len() <= 1 => {
            let find_month = |word| find_name(&MONTHS, word).map(|index| index as i8 + 1);
            let (month, day) =
                find_month(first).zip(Some(second)).or(find_month(second).zip(Some(first)))?;
            read_date(year.first().copied(), month, day)
        }
        _ => None,
    }
}

/// Reads `utc`, `msk`, `utc+3`, `+03:00` or `europe/moscow`. Other abbreviations name several zones.
fn read_zone(word: &str) -> Option<TimeZone> {
    let offset = word.strip_prefix("utc").or(word.strip_prefix("gmt")).unwrap_or(word);
    match (word, offset.split_at_checked(1)) {
        ("utc" | "gmt" | "z", _) => Some(TimeZone::UTC),
        ("msk" | "мск" | "москве", _) => {
            TimeZone::get("Europe/Moscow").ok().or(Some(TimeZone::fixed(Offset::constant(3))))
        }
        (_, Some((sign @ ("+" | "-"), rest))) => {
            let (hours, minutes) = rest
                .split_once(':')
                .or(rest.split_at_checked(2).filter(|_| rest.len() == 4))
                .unwrap_or((rest, "0"));
            let hours = hours.parse::<u8>().ok().filter(|&hours| hours <= 14)?;
            let minutes = minutes.parse::<u8>().ok().filter(|&minutes| minutes < 60)?;
            let seconds =
                (i32::from(hours) * 60 + i32::from(minutes)) * if sign == "-" { -60 } else { 60 };
            Offset::from_seconds(seconds).ok().map(TimeZone::fixed)
        }
        _ => TimeZone::get(word).ok().filter(|_| word.contains('/')),
    }
}

/// Reads `2h`, `1h30m`, `90minutes`, `2часа` or `час`, which have no spaces.
fn read_duration(text: &str) -> Option<SignedDuration> {
    let (mut rest, mut total) = (text, SignedDuration::ZERO);
    while !rest.is_empty() {
        let (digits, tail) = rest.split_at(rest.find(|digit: char| !digit.is_ascii_digit())?);
        let (unit, tail) =
            tail.split_at(tail.find(|digit: char| digit.is_ascii_digit()).unwrap_or(tail.len()));
        let unit_s = match unit {
            "s" | "sec" | "second" | "seconds" | "с" | "сек" | "секунд" | "секунды" => {
                1
            }
            "m" | "min" | "minute" | "minutes" | "мин" | "минут" | "минуту" | "минуты" => {
                60
            }
            "h" | "hour" | "hours" | "anhour" | "ч" | "час" | "часа" | "часов" => 3600,
            "d" | "day" | "days" | "день" | "дня" | "дней" => 24 * 3600,
            _ => return None,
        };
        let count = if digits.is_empty() { 1 } else { digits.parse::<u32>().ok()? };
        (rest, total) =
            (tail, total.checked_add(SignedDuration::from_secs(i64::from(count) * unit_s))?);
    }
    (!text.is_empty()).then_some(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is Sunday, at 17:20 in Berlin.
    fn parse(text: &str) -> Result<String, TimeError> {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = "2027-01-10T16:20:30Z".parse::<Timestamp>().unwrap().to_zoned(zone);
        parse_time(text, &now).map(|time| time.timestamp().strftime("%F %R").to_string())
    }

    #[test]
    fn times_are_read_as_people_type_them() {
        for (texts, expected_utc) in [
            (
                &[
                    "18:00",
                    " 18.00 ",
                    "18h",
                    "6pm",
                    "6 PM",
                    "6:00 p.m.",
                    "в 6 вечера",
                    "today at 18:00",
                    "sunday 18:00",
                ][..],
                "2027-01-10 17:00",
            ),
            (
                &[
                    "17:00 UTC",
                    "20:00 MSK",
                    "20:00 по Москве",
                    "20:00 utc+3",
                    "22:30 +05:30",
                    "12:00 -0500",
                    "2027-01-10T17:00:00Z",
                    "2027-01-10T20:00+03:00",
                ],
                "2027-01-10 17:00",
            ),
            (
                &[
                    "7:05",
                    "tomorrow 7:05am",
                    "Завтра в 07:05",
                    "7:05 tomorrow",
                    "Mon 7:05",
                    "в понедельник в 7.05",
                    "2027-01-11 07:05",
                    "2027-01-11T07:05",
                    "11.01.2027 7:05",
                    "11.01.27 7:05",
                    "11.01 07:05",
                    "11 января 7:05",
                    "Jan 11th, 2027 7:05 am",
                ],
                "2027-01-11 06:05",
            ),
            (&["12am", "0:00", "12 ночи"], "2027-01-10 23:00"),
            (&["sunday 9:00"], "2027-01-17 08:00"),
            (&["now", "сейчас", "17:20"], "2027-01-10 16:20"),
            (&["in 90 minutes", "+1h30m", "через 1 час 30 минут"], "2027-01-10 17:50"),
            (&["in an hour", "через час"], "2027-01-10 17:20"),
            // The clocks skip the first, and show the second twice.
            (&["28 March 02:30"], "2027-03-28 01:30"),
            (&["31.10 02:30"], "2027-10-31 01:30"),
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
        for text in ["17:00", "today 9:00", "09.01 18:00", "2026-01-11 18:00", "16:00 UTC"] {
            assert!(matches!(parse(text), Err(TimeError::TimeHasPassed { .. })), "{text:?}");
        }
        assert!(matches!(parse("2072-01-11 18:00"), Err(TimeError::TimeTooFar { .. })));
    }
}
