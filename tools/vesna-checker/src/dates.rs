//! Months in queries and numeric dates in names, derived from `docs/internals/search.md`.
//!
//! Years of two digits, and dates that directories give, are not covered.

#[rustfmt::skip]
const MONTH_NAMES: [[&str; 3]; 12] = [
    ["january", "январь", "января"], ["february", "февраль", "февраля"], ["march", "март", "марта"],
    ["april", "апрель", "апреля"], ["may", "май", "мая"], ["june", "июнь", "июня"],
    ["july", "июль", "июля"], ["august", "август", "августа"],
    ["september", "сентябрь", "сентября"], ["october", "октябрь", "октября"],
    ["november", "ноябрь", "ноября"], ["december", "декабрь", "декабря"],
];

/// A month of one year. January is 1.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct YearMonth {
    year: u32,
    month: u32,
}

impl YearMonth {
    /// Parses two consecutive words of a query, such as `январь 1987`.
    pub(crate) fn parse(month_word: &str, year_word: &str) -> Option<Self> {
        let month_word = month_word.to_lowercase();
        let (month, _) = (1..).zip(MONTH_NAMES).find(|(_, names)| names.contains(&&*month_word))?;
        Some(Self { year: year_word.parse().ok().filter(|_| year_word.len() == 4)?, month })
    }

    /// Returns whether `name` has a numeric date in this month.
    pub(crate) fn has_date_in(self, name: &str) -> bool {
        name.split(|character: char| !character.is_ascii_digit() && !".-".contains(character))
            .any(|token| parse_date(token.trim_matches(['.', '-'])) == Some(self))
    }
}

/// Parses `1987-01-09`, `19870109` or `9.1.1987`. The day precedes the month, unless the year is
/// first or only the other order is possible.
fn parse_date(token: &str) -> Option<YearMonth> {
    let fields = match token.split(['.', '-']).collect::<Vec<_>>()[..] {
        [digits] if digits.len() == 8 => [&digits[..4], &digits[4..6], &digits[6..]],
        [first, second, third] => [first, second, third],
        _ => return None,
    };
    let [first, second, third] = fields.map(|field| field.parse::<u32>().ok());
    let (year, month, day) = match fields.map(str::len) {
        [4, _, _] => (first?, second?, third?),
        [_, _, 4] if second? > 12 => (third?, first?, second?),
        [_, _, 4] => (third?, second?, first?),
        _ => return None,
    };
    (1..=31).contains(&day).then_some(YearMonth { year, month })
}
