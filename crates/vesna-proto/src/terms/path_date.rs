//! The date of a path whose directories give a part of it, such as `2027/январь/07 эфир.mp3`.

use super::date::{Date, YEARS, parse_month_name, parse_short_number, parse_year};
use super::items::{ItemKind, group_tokens, remove_number_markers};
use super::tokens::split_tokens;

/// Returns the date that the components of a normalized path have together.
pub(super) fn find_path_date(directory: &str, name: &str) -> Option<Date> {
    if directory.is_empty() {
        return None;
    }
    let (mut year, mut month, mut day) = (None, None, None);
    // Whether the previous component named a month, so that a leading number is a day.
    let mut is_in_month = false;
    for (component, is_name) in directory.split('/').map(|text| (text, false)).chain([(name, true)])
    {
        if is_name && year.or(month).is_none() {
            return None;
        }
        let mut tokens = split_tokens(component, false);
        remove_number_markers(&mut tokens);
        let expects_day = std::mem::take(&mut is_in_month);
        for (index, item) in group_tokens(&tokens).into_iter().enumerate() {
            let token = &item.tokens[0];
            match (item.kind, parse_short_number(token)) {
                (ItemKind::Date(found), _) => {
                    year = found.date.year.or(year);
                    month = Some(found.date.month);
                    day = found.date.day;
                    // The number in `01 январь` only sorts the directories.
                    is_in_month = day.is_none() || (day == month && found.date.year.is_none());
                }
                (ItemKind::Token, Some(number)) if index == 0 && expects_day => day = Some(number),
                (ItemKind::Token, Some(number)) if !is_name && tokens.len() == 1 => {
                    is_in_month = year.is_some() && month.is_none();
                    month = month.or(is_in_month.then_some(number));
                }
                (ItemKind::Token, _) => {
                    year = parse_year(token).filter(|year| YEARS.contains(year)).or(year);
                    if let Some(number) = parse_month_name(token).filter(|_| month.is_none()) {
                        month = Some(number);
                        is_in_month = true;
                    }
                }
                (ItemKind::Part(_) | ItemKind::Letters, _) => {}
            }
        }
    }
    Date::new(year, month?, day).filter(|_| year.or(day).is_some())
}
