//! What a query matches, decided in two steps.
//!
//! *Terms* find candidates. They are hashes of words with their spelling and inflection removed, so
//! some different words share one. A word of a query gives one term. A word of a file gives that
//! same term and a few more, one for each other way in which it may be typed.
//!
//! [`Query::rank_file`] then compares the query with a candidate's full text, on the searcher's node.
//!
//! A query's terms are on the wire, so a change to them or to the two Unicode dependencies is a
//! change of the protocol version. A file may gain terms, if the library derives its stored ones
//! again. The ranking can change freely.

mod date;
mod enumeration;
mod fields;
mod file_text;
mod inflection;
mod items;
mod path_date;
mod query;
mod recording_date;
mod romanization;
mod spelling;
mod stem;
mod title;
mod tokens;
mod vocabulary;
mod word;

use std::num::NonZeroU32;

pub use self::date::YEARS;
pub use self::fields::{cut_name, cut_text};
pub(crate) use self::fields::{is_cut, list_fields};
use self::file_text::FileText;
pub use self::query::{Mismatch, Query};
pub(crate) use self::recording_date::find_recording_date;
pub use self::title::{Ordinal, Title};
pub use self::word::Rank;
use crate::{FileInfo, Term};

/// Returns the distinct terms of a query, the most selective first.
pub fn extract_terms(text: &str) -> Vec<Term> {
    Query::parse(text).list_terms()
}

/// Returns the terms under which `file` is found, sorted and distinct.
pub fn extract_file_terms(file: &FileInfo) -> Vec<Term> {
    let mut terms: Vec<Term> =
        FileText::parse(file).iter_keys().map(|key| hash_key(&key)).collect();
    terms.sort_unstable();
    terms.dedup();
    terms
}

fn hash_key(key: &str) -> Term {
    let digest =
        blake3::keyed_hash(b"vesna 1 search term\0\0\0\0\0\0\0\0\0\0\0\0\0", key.as_bytes());
    let value = u32::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
    Term(NonZeroU32::new(value).unwrap_or(NonZeroU32::MIN))
}

#[cfg(test)]
mod tests;
