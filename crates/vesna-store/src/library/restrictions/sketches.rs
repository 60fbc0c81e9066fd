//! The marks that hold a [`Sketch`].
//!
//! Such a mark starts like the fingerprint of its content, so it restricts similar files only for
//! as long as that content is restricted.

use vesna_proto::ContentHash;

use super::{DecisionId, Restrictions, Verdict};
use crate::library::entry::Entry;
use crate::library::fingerprint::{CONTENT_TAG, Fingerprint, SKETCH_TAG, Subject};
use crate::library::sketch::Sketch;

/// A tag, and the first bytes of the keyed hash of a content.
type Prefix = [u8; 4];

fn build_prefix(tag: u8, fingerprint: Fingerprint) -> Prefix {
    [tag, fingerprint.0[1], fingerprint.0[2], fingerprint.0[3]]
}

fn extract_sketch(Fingerprint([_, _, _, _, sketch @ ..]): Fingerprint) -> Sketch {
    Sketch(sketch)
}

impl Restrictions {
    fn compute_sketch_prefix(&self, hash: ContentHash) -> Prefix {
        build_prefix(SKETCH_TAG, self.compute_fingerprint(Subject::Content(hash)))
    }

    pub(in crate::library) fn has_sketches(&self) -> bool {
        self.iter_marks(&[SKETCH_TAG]).next().is_some()
    }

    /// Returns the withdrawals and the downloads of `hash` that lack its sketch.
    pub(in crate::library) fn list_unsketched_ids(&self, hash: ContentHash) -> Vec<DecisionId> {
        let subjects = [Subject::Content(hash), Subject::OriginalContent(hash)];
        let mut ids = self.find_ids(Verdict::Downloaded, subjects);
        ids.extend(self.find_ids(Verdict::Withdrawn, subjects));
        self.iter_marks(&self.compute_sketch_prefix(hash)).for_each(|(_, id)| _ = ids.remove(&id));
        Vec::from_iter(ids)
    }

    pub(in crate::library) fn add_sketch(
        &mut self,
        id: DecisionId,
        hash: ContentHash,
        sketch: Sketch,
    ) {
        let bytes = [&self.compute_sketch_prefix(hash)[..], &sketch.0].concat();
        self.set_mark(id, Fingerprint(std::array::from_fn(|index| bytes[index])), true);
    }

    /// Returns a decision that restricts content similar to `sketch`.
    pub(in crate::library) fn find_similar_restriction(
        &self,
        sketch: Sketch,
    ) -> Option<DecisionId> {
        let is_restricted = |&(mark, id): &(Fingerprint, DecisionId)| {
            let prefix = build_prefix(CONTENT_TAG, mark);
            // The approval of a copy removes the mark on the content, but shares no download.
            self.iter_marks(&prefix).any(|(_, content_id)| content_id == id)
                || (self.downloads.values())
                    .any(|record| !record.is_shared && record.content.0.starts_with(&prefix))
        };
        (self.iter_marks(&[SKETCH_TAG]))
            .filter(|&(mark, _)| extract_sketch(mark).is_similar_to(sketch))
            .find(is_restricted)
            .map(|(_, id)| id)
    }

    /// Returns whether the content with `sketch` is an edit of the unrestricted `previous`.
    pub(in crate::library) fn is_approved_edit(&self, sketch: Sketch, previous: &Entry) -> bool {
        self.find_reason(previous).is_none()
            && (self.iter_marks(&self.compute_sketch_prefix(previous.hash())))
                .any(|(mark, _)| extract_sketch(mark).is_similar_to(sketch))
    }
}
