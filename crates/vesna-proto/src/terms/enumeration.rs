//! The other numbers of a range or a list, such as the 19 of `19-21 августа` and the 13 of
//! `выпуски 12, 13`. Each is a day of the same month, or a part with the same label.

use super::date::YEARS;
use super::items::{Item, ItemKind};
use super::tokens::Token;
use super::vocabulary::is_conjunction;
use super::word::Word;

/// The most numbers on each side of a date or a part.
const MAX_NUMBER_COUNT: usize = 8;

/// Returns the rising numbers that are enumerated with `value`, the day or the number of the item
/// at `index`. They are on that side of the item on which `value` is.
pub(super) fn list_enumerated_numbers(items: &[Item<'_>], index: usize, value: u32) -> Vec<u32> {
    let tokens = items[index].tokens;
    let has_value = |token: Option<&Token<'_>>| token.and_then(parse_number) == Some(value);
    let mut numbers = Vec::new();
    for (step, is_at_end) in [(-1, has_value(tokens.first())), (1, has_value(tokens.last()))] {
        let find_next = |&(index, value): &(usize, u32)| {
            let (index, number) = find_neighbor(items, index, step)?;
            (number.cmp(&value) as isize == step).then_some((index, number))
        };
        let neighbors = std::iter::successors(is_at_end.then_some((index, value)), find_next);
        numbers.extend(neighbors.skip(1).take(MAX_NUMBER_COUNT).map(|(_, number)| number));
    }
    numbers
}

/// Returns the index and the value of the number that a dash, a comma or a conjunction joins to
/// the item at `index`. `step` is -1 for the preceding one, and 1 for the following one.
fn find_neighbor(items: &[Item<'_>], index: usize, step: isize) -> Option<(usize, u32)> {
    let mut other_index = index.checked_add_signed(step)?;
    if matches!(items.get(other_index)?.tokens, [token] if is_conjunction(&Word::new(token.text, false)))
    {
        other_index = other_index.checked_add_signed(step)?;
    } else {
        // A hyphen with spaces follows the number of a track, as in `05 - 21 августа`.
        let separator = items[index.max(other_index)].tokens[0].separator;
        if separator != "-" && !matches!(separator.trim(), "," | "–" | "—" | "&") {
            return None;
        }
    }
    let Item { kind: ItemKind::Token, tokens } = items.get(other_index)? else { return None };
    Some((other_index, parse_number(&tokens[0])?))
}

fn parse_number(token: &Token<'_>) -> Option<u32> {
    token.parse_number(1..=4).filter(|number| !YEARS.contains(number))
}
