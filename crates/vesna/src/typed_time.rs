//! A future time, as people type it in English or Russian.
//!
//! Nothing may become public earlier than was meant, so a text with no reading, or with two, is an
//! error. The grammar is short, and a word is recognized only whole:
//!
//! ```text
//! now  |  in DURATION  |  [DAY] CLOCK [ZONE]  |  an RFC 3339 timestamp
//! ```

use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp, ToSpan, Zoned};
use serde::Serialize;
use vesna_node::{Cause, ErrorKind};

/// A time in the current minute counts as now.
const PAST_TOLERANCE: SignedDuration = SignedDuration::from_mins(1);

/// A time of day that has passed by less than this is a late user's, and does not mean tomorrow.
const LATE_LIMIT: SignedDuration = SignedDuration::from_hours(3);

const MAX_DELAY: SignedDuration = SignedDuration::from_hours(366 * 24);

const WEEKDAYS: [&[&str]; 7] = [
    &["mon", "monday", "пн", "понедельник"],
    &["tue", "tuesday", "вт", "вторник"],
    &["wed", "wednesday", "ср", "среда", "среду"],
    &["thu", "thursday", "чт", "четверг"],
    &["fri", "friday", "пт", "пятница", "пятницу"],
    &["sat", "saturday", "сб", "суббота", "субботу"],
    &["sun", "sunday", "вс", "воскресенье"],
];

/// The units of a duration in seconds, from the longest.
const UNITS: [(i64, &[&str]); 4] = [
    (24 * 3600, &["d", "day", "days", "день", "дня", "дней"]),
    (3600, &["h", "hour", "hours", "ч", "час", "часа", "часов"]),
    (60, &["m", "min", "minute", "minutes", "мин", "минут", "минуту", "минуты"]),
    (1, &["s", "sec", "second", "seconds", "с", "сек", "секунд", "секунды"]),
];

/// Why a text is not a time for a publication.
#[derive(Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum TimeError {
    #[error(
        "{text:?} is not a time, such as 18:00, \"tomorrow 6pm\", \"31.01 18:00\", \"2027-01-31 18:00 UTC\", \"in 90 min\" or now"
    )]
    InvalidTime { text: String },
    #[error(
        "{text:?} has two readings, or is in an hour that the clocks skip; give a date, a time and an offset, such as \"2027-01-31 18:00 +03:00\""
    )]
    AmbiguousTime { text: String },
    #[error(
        "the local time zone is unknown; add one to {text:?}, such as UTC, +03:00 or Europe/Moscow"
    )]
    UnknownTimeZone { text: String },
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

/// A [`TimeError`] about the form of a text, without that text.
enum ReadError {
    Invalid,
    Ambiguous,
    UnknownZone,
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
    let time = read_time(text.trim(), now).map_err(|error| match error {
        ReadError::Invalid => TimeError::InvalidTime { text: text.to_owned() },
        ReadError::Ambiguous => TimeError::AmbiguousTime { text: text.to_owned() },
        ReadError::UnknownZone => TimeError::UnknownTimeZone { text: text.to_owned() },
    })?;
    match time.duration_since(now) {
        delay if delay <= -PAST_TOLERANCE => {
            Err(TimeError::TimeHasPassed { time: format_time(&time) })
        }
        delay if delay > MAX_DELAY => Err(TimeError::TimeTooFar { time: format_time(&time) }),
        _ => Ok(time),
    }
}

/// Returns whether the user has typed the year, the month and the day, so that this computer's
/// clock has no part in the time. A program may have computed a timestamp from that clock.
pub(crate) fn has_full_date(text: &str) -> bool {
    let text = text.to_lowercase();
    let words = Vec::from_iter(text.split_whitespace().map(|word| word.trim_end_matches(',')));
    matches!(split_day(&words).0, Some(Day::Calendar(Some(_), ..)))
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

/// Returns the zone with the IANA `name`.
///
/// The system's database has the newest rules. The bundled one also has the former names, which
/// browsers report and some systems leave out.
pub(crate) fn find_zone(name: &str) -> Option<TimeZone> {
    TimeZone::get(name).or_else(|_| TimeZoneDatabase::bundled().get(name)).ok()
}

fn read_time(text: &str, now: &Zoned) -> Result<Zoned, ReadError> {
    // The library also takes `2027-01-31 18-00`, and reads its minutes as an offset.
    let has_offset = match text.as_bytes().get(10..) {
        Some([b'T' | b't', _, _, b':', ..]) => true,
        Some([b' ', _, _, b':', rest @ ..]) => !rest.contains(&b'-'),
        _ => false,
    };
    if has_offset && let Ok(timestamp) = text.parse::<Timestamp>() {
        return Ok(timestamp.to_zoned(now.time_zone().clone()));
    }
    let text = text.to_lowercase();
    // A comma inside a word may be a decimal one.
    let mut words = Vec::from_iter(text.split_whitespace().map(|word| word.trim_end_matches(',')));
    match words[..] {
        ["now" | "сейчас"] => return Ok(now.clone()),
        ["in" | "через", ref rest @ ..] => {
            let time = read_duration(rest).and_then(|duration| now.checked_add(duration).ok());
            return time.ok_or(ReadError::Invalid);
        }
        _ => {}
    }
    let zone = words.last().and_then(|word| read_zone(word));
    if zone.is_some() {
        words.pop();
        words.pop_if(|word| *word == "по");
    }
    let (day, clock_words) = split_day(&words);
    let time = read_clock(clock_words, day)?;
    let zoned_now = zone.map_or_else(|| now.clone(), |zone| now.with_time_zone(zone));
    if zoned_now.time_zone().is_unknown() {
        return Err(ReadError::UnknownZone);
    }
    // Tomorrow may be that of the user or that of the zone.
    if matches!(day, Some(Day::Relative(_)))
        && (zoned_now.date() != now.date() || now.time_zone().is_unknown())
    {
        return Err(ReadError::Ambiguous);
    }
    select_date(day, time, &zoned_now)
}

fn select_date(day: Option<Day>, time: Time, now: &Zoned) -> Result<Zoned, ReadError> {
    let add_days = |count: i8| now.date().saturating_add(count.days());
    let select_next = |count: i8, period: i8| {
        let age = now.datetime().duration_since(add_days(count).to_datetime(time));
        add_days(if age < LATE_LIMIT { count } else { count + period })
    };
    let date = match day {
        None => select_next(0, 1),
        Some(Day::Relative(count)) => add_days(count),
        Some(Day::Weekday(index)) => {
            select_next((index as i8 - now.weekday().to_monday_zero_offset()).rem_euclid(7), 7)
        }
        Some(Day::Calendar(year, month, day)) => {
            // In December, January is the next year's. Yesterday's date is a mistake.
            let default_year = now.year() + i16::from(month + 1 < now.month());
            Date::new(year.unwrap_or(default_year), month, day).map_err(|_| ReadError::Invalid)?
        }
    };
    let time = now.time_zone().to_ambiguous_zoned(date.to_datetime(time));
    time.unambiguous().map_err(|_| ReadError::Ambiguous)
}

/// Returns the day with which `words` start, if they do, and the words after it.
fn split_day<'a>(words: &'a [&'a str]) -> (Option<Day>, &'a [&'a str]) {
    let start = usize::from(matches!(words, ["on" | "в" | "во", ..]));
    match words.get(start).and_then(|word| read_day(word)) {
        Some(day) => (Some(day), &words[start + 1..]),
        None => (None, words),
    }
}

/// A date with slashes or a short year is refused, since its order depends on the country.
fn read_day(word: &str) -> Option<Day> {
    let read_date = |year: Option<&str>, month: &str, day: &str| {
        let year = year.map_or(Some(None), |year| read_digits(year, 4, 4).map(Some))?;
        Some(Day::Calendar(year, read_digits(month, 2, 2)?, read_digits(day, 1, 2)?))
    };
    match Vec::from_iter(word.split(['-', '.']))[..] {
        ["today" | "сегодня"] => Some(Day::Relative(0)),
        ["tomorrow" | "завтра"] => Some(Day::Relative(1)),
        ["послезавтра"] => Some(Day::Relative(2)),
        [name] => WEEKDAYS.iter().position(|names| names.contains(&name)).map(Day::Weekday),
        [year, month, day] if !word.contains('.') => read_date(Some(year), month, day),
        [day, month, year] if !word.contains('-') => read_date(Some(year), month, day),
        [day, month] if !word.contains('-') => read_date(None, month, day),
        _ => None,
    }
}

/// Reads `18:00`, `18:00:30`, `6pm`, `6:30 p.m.` or `в 6 вечера`. A dot never separates the
/// minutes, since `15.01` is also a date.
fn read_clock(words: &[&str], day: Option<Day>) -> Result<Time, ReadError> {
    let has_preposition = matches!(words, ["at" | "в", ..]);
    let (digits, suffix) = match words[usize::from(has_preposition)..] {
        [word] => word.split_at(word.find(char::is_alphabetic).unwrap_or(word.len())),
        [digits, suffix] => (digits, suffix),
        _ => return Err(ReadError::Invalid),
    };
    let mut parts = digits.split(':');
    let hour: i8 =
        parts.next().and_then(|hour| read_digits(hour, 1, 2)).ok_or(ReadError::Invalid)?;
    let rest: Option<Vec<i8>> = parts.map(|part| read_digits(part, 2, 2)).collect();
    let rest = rest.filter(|rest| rest.len() <= 2).ok_or(ReadError::Invalid)?;
    let hour = match (suffix, hour) {
        ("", _) if !rest.is_empty() => hour,
        // A day has a midnight and a night at each of its ends.
        ("am" | "a.m." | "ночи", 12) | ("ночи", 1..=5) if day.is_some() => {
            return Err(ReadError::Ambiguous);
        }
        ("am" | "a.m.", 1..=12) | ("утра", 1..=11) | ("ночи", 1..=5 | 12) => hour % 12,
        ("pm" | "p.m.", 1..=12) | ("вечера", 4..=11) => hour % 12 + 12,
        // By itself, `3 дня` also means three days.
        ("дня", 1..=6 | 12) if has_preposition => hour % 12 + 12,
        _ => return Err(ReadError::Invalid),
    };
    let get_part = |index: usize| rest.get(index).copied().unwrap_or(0);
    Time::new(hour, get_part(0), get_part(1), 0).map_err(|_| ReadError::Invalid)
}

/// Reads `utc`, `msk`, `utc+3`, `+03:00` or `europe/moscow`. Other abbreviations name several
/// zones, and the sign of `etc/gmt+3` is the opposite of that of `gmt+3`.
fn read_zone(word: &str) -> Option<TimeZone> {
    let offset = word.strip_prefix("utc").or(word.strip_prefix("gmt")).unwrap_or(word);
    match (word, offset.split_at_checked(1)) {
        ("utc" | "gmt", _) => Some(TimeZone::UTC),
        ("msk" | "мск" | "москве", _) => find_zone("Europe/Moscow"),
        (_, Some((sign @ ("+" | "-"), rest))) => {
            let (hours, minutes) = rest.split_once(':').unwrap_or((rest, "00"));
            let hours: i32 = read_digits(hours, 1, 2).filter(|&hours| hours <= 14)?;
            let minutes: i32 = read_digits(minutes, 2, 2).filter(|&minutes| minutes < 60)?;
            let seconds = (hours * 60 + minutes) * if sign == "-" { -60 } else { 60 };
            Offset::from_seconds(seconds).ok().map(TimeZone::fixed)
        }
        _ if word.contains('/') && !word.starts_with("etc/gmt") => find_zone(word),
        _ => None,
    }
}

/// Reads `2h`, `1h30m`, `1 hour 30 minutes` or `час`: whole numbers of ever shorter units.
fn read_duration(words: &[&str]) -> Option<SignedDuration> {
    let mut tokens = Vec::new();
    for mut word in words.iter().copied() {
        while let Some(is_digit) = word.chars().next().map(|first| first.is_ascii_digit()) {
            let len = word.find(|next: char| next.is_ascii_digit() != is_digit);
            let (token, rest) = word.split_at(len.unwrap_or(word.len()));
            tokens.push(token);
            word = rest;
        }
    }
    match tokens[..] {
        ["час"] | ["an", "hour"] => return Some(SignedDuration::from_hours(1)),
        // Unless it follows a longer unit, `m` also means months.
        [] | [_, "m", ..] => return None,
        _ => {}
    }
    let mut units = UNITS.iter();
    let read_term = |term: &[&str]| {
        let [count, name] = *term else { return None };
        let (unit_s, _) = units.find(|(_, names)| names.contains(&name))?;
        Some(read_digits::<i64>(count, 1, 9)? * unit_s)
    };
    tokens.chunks(2).map(read_term).sum::<Option<i64>>().map(SignedDuration::from_secs)
}

/// Reads a number of `min_len` to `max_len` digits, without a sign.
fn read_digits<T: std::str::FromStr>(text: &str, min_len: usize, max_len: usize) -> Option<T> {
    let is_valid =
        (min_len..=max_len).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|_| is_valid)
}

#[cfg(test)]
mod tests;
