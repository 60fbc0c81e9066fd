//! Keeps the words that a query matched in the tags that a hit cuts.
//!
//! They are those that the searcher asked for, and the hit already says that the file has them.

use super::fields::{cut_text, list_fields, remove_cut_word};
use super::file_text::FileText;
use super::hash_key;
use crate::{FileInfo, Term};

/// Repeats the words that have one of `terms` at the start of each tag that exceeds its limit,
/// if cutting the fields of `file` to `max_lens` would lose a term.
///
/// The name and the directory stay as they are, because a download is saved under them.
pub(crate) fn prepend_matched_words(file: &mut FileInfo, terms: &[Term], max_lens: [usize; 6]) {
    let fields = list_fields(file);
    if fields.iter().zip(max_lens).all(|(field, max_len)| field.len() <= max_len) {
        return;
    }
    let kept_fields = std::array::from_fn(|index| {
        remove_cut_word(&cut_text(fields[index], max_lens[index])).into_owned()
    });
    let kept_terms = list_terms(&kept_fields.each_ref().map(String::as_str));
    if terms.iter().all(|term| kept_terms.contains(term)) {
        return;
    }
    let tags = [&mut file.tags.title, &mut file.tags.artist, &mut file.tags.album];
    let [_, _, max_tag_lens @ ..] = max_lens;
    for (tag, _) in tags.into_iter().zip(max_tag_lens).filter(|(tag, max_len)| tag.len() > *max_len)
    {
        let mut pending_terms = terms.to_vec();
        let has_pending_term = |word: &&str| {
            let pending_count = pending_terms.len();
            if pending_count > 0 {
                let word_terms = list_terms(&[word, "", "", "", "", ""]);
                pending_terms.retain(|term| !word_terms.contains(term));
            }
            pending_terms.len() < pending_count
        };
        let words = tag.split([' ', '_', ',', ';', '/']).filter(has_pending_term);
        let words = Vec::from_iter(words).join(" ");
        if !words.is_empty() {
            *tag = format!("{words} … {tag}");
        }
    }
}

fn list_terms(fields: &[&str; 6]) -> Vec<Term> {
    FileText::parse_fields(fields).iter_keys().map(|key| hash_key(&key)).collect()
}
