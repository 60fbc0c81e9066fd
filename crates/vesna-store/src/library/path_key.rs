//! The order in which the library keeps and lists its paths.

use std::cmp::Ordering;
use std::ffi::OsStr;
use std::sync::Arc;

/// A path that is ordered by its bytes, except that a shorter number precedes a longer one.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct PathKey(pub(super) Arc<OsStr>);

impl From<&OsStr> for PathKey {
    fn from(path: &OsStr) -> Self {
        Self(path.into())
    }
}

impl Ord for PathKey {
    fn cmp(&self, other: &Self) -> Ordering {
        let (left, right) = (self.0.as_encoded_bytes(), other.0.as_encoded_bytes());
        let prefix_len = get_common_prefix_len(left, right);
        let (left_rest, right_rest) = (&left[prefix_len..], &right[prefix_len..]);
        let count_digits =
            |rest: &[u8]| rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let (left_count, right_count) = (count_digits(left_rest), count_digits(right_rest));
        let is_in_number = left[..prefix_len].last().is_some_and(u8::is_ascii_digit)
            || (left_count > 0 && right_count > 0);
        let by_length = if is_in_number { left_count.cmp(&right_count) } else { Ordering::Equal };
        by_length.then_with(|| left_rest.first().cmp(&right_rest.first()))
    }
}

impl PartialOrd for PathKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Paths share long prefixes, so this compares 8 bytes at a time.
fn get_common_prefix_len(left: &[u8], right: &[u8]) -> usize {
    fn count_equal<T: PartialEq>(left: &[T], right: &[T]) -> usize {
        left.iter().zip(right).take_while(|(left, right)| left == right).count()
    }
    let start = 8 * count_equal(left.as_chunks::<8>().0, right.as_chunks().0);
    start + count_equal(&left[start..], &right[start..])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Splits `path` into numbers and other bytes, each as a key that sorts as [`PathKey`] does.
    fn split_tokens(path: &str) -> Vec<(u8, usize, &[u8])> {
        (path.as_bytes().chunk_by(|left, right| left.is_ascii_digit() && right.is_ascii_digit()))
            .map(|token| {
                (if token[0].is_ascii_digit() { b'0' } else { token[0] }, token.len(), token)
            })
            .collect()
    }

    proptest! {
        #[test]
        fn order_is_that_of_the_tokens_and_so_total(
            prefix in "[/01a]{0,20}",
            suffixes in ["[/019a]{0,10}", "[/019a]{0,10}"],
        ) {
            let [left, right] = suffixes.map(|suffix| format!("{prefix}{suffix}"));
            let [left_key, right_key] = [&left, &right].map(|path| PathKey::from(OsStr::new(path)));
            prop_assert_eq!(left_key.cmp(&right_key), split_tokens(&left).cmp(&split_tokens(&right)));
        }
    }
}
