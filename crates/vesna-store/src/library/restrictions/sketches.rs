//! The marks that hold a [`Sketch`].
//!
//! Such a mark starts like the fingerprint of its content, so it restricts similar files only for
//! as long as that content is restricted. A second mark has the digest of its audio.

use vesna_proto::ContentHash;

use super::{DecisionId, Restrictions, Verdict};
use crate::library::entry::{Entry, Stamp};
use crate::library::fingerprint::{
    AUDIO_DIGEST_TAG, CONTENT_TAG, Fingerprint, RENAMED_EDIT_TAG, SKETCH_TAG, Subject,
    UNREVIEWED_CONTENT_TAG,
};
use crate::library::sketch::{AudioDigest, AudioSummary, Sketch};

/// The bytes of a [`ContentKey`] that fit beside a sketch. They collide in a large directory.
const SKETCH_KEY_LEN: usize = 3;

/// The first bytes of the keyed hash of a content.
type ContentKey = [u8; 9];

fn build_prefix(tag: u8, key: &[u8]) -> Vec<u8> {
    [&[tag], key].concat()
}

/// Truncates `value` to the bytes that remain after `tag` and `key`.
fn build_mark(tag: u8, key: &[u8], value: &[u8]) -> Fingerprint {
    let bytes = [&[tag], key, value].concat();
    Fingerprint(std::array::from_fn(|index| bytes[index]))
}

fn extract_sketch(Fingerprint([_, _, _, _, sketch @ ..]): Fingerprint) -> Sketch {
    Sketch(sketch)
}

impl Restrictions {
    fn compute_content_key(&self, hash: ContentHash) -> ContentKey {
        let fingerprint = self.compute_fingerprint(Subject::Content(hash));
        std::array::from_fn(|index| fingerprint.0[1 + index])
    }

    /// Returns the [`AudioSummary::digest`] of each content whose key starts with `key`.
    fn iter_digests(
        &self,
        key: &[u8],
    ) -> impl Iterator<Item = (Option<AudioDigest>, DecisionId)> + use<'_> {
        (self.iter_marks(&build_prefix(AUDIO_DIGEST_TAG, key)))
            .map(|(mark, id)| (mark.0.last_chunk().copied().and_then(AudioDigest::from_bytes), id))
    }

    pub(in crate::library) fn has_sketches(&self) -> bool {
        self.iter_marks(&[SKETCH_TAG]).next().is_some()
    }

    /// Returns the withdrawals and the downloads of `hash` that lack its sketch.
    pub(in crate::library) fn list_unsketched_ids(&self, hash: ContentHash) -> Vec<DecisionId> {
        let subjects = [Subject::Content(hash), Subject::OriginalContent(hash)];
        let mut ids = self.find_ids(Verdict::Downloaded, subjects);
        ids.extend(self.find_ids(Verdict::Withdrawn, subjects));
        self.iter_digests(&self.compute_content_key(hash)).for_each(|(_, id)| _ = ids.remove(&id));
        Vec::from_iter(ids)
    }

    pub(in crate::library) fn add_sketch(
        &mut self,
        id: DecisionId,
        hash: ContentHash,
        audio: AudioSummary,
    ) {
        let key = self.compute_content_key(hash);
        for sketch in audio.legacy_sketch.into_iter().chain([audio.sketch]) {
            self.set_mark(id, build_mark(SKETCH_TAG, &key[..SKETCH_KEY_LEN], &sketch.0), true);
        }
        let digest = audio.digest.map_or([0; 6], |digest| digest.0);
        self.set_mark(id, build_mark(AUDIO_DIGEST_TAG, &key, &digest), true);
    }

    /// Returns the sketch marks of the restricted contents that are similar to `audio`.
    fn iter_similar_marks(
        &self,
        audio: AudioSummary,
    ) -> impl Iterator<Item = (Fingerprint, DecisionId)> {
        let is_restricted = |&(mark, id): &(Fingerprint, DecisionId)| {
            let prefix = build_prefix(CONTENT_TAG, &mark.0[1..=SKETCH_KEY_LEN]);
            // The approval of a copy removes the mark on the content, but shares no download.
            self.iter_marks(&prefix).any(|(_, content_id)| content_id == id)
                || (self.downloads.values())
                    .any(|record| !record.is_shared && record.content.0.starts_with(&prefix))
        };
        (self.iter_marks(&[SKETCH_TAG]))
            .filter(move |&(mark, _)| audio.is_similar_to(extract_sketch(mark)))
            .filter(is_restricted)
    }

    /// Returns the decisions that restrict content similar to `audio`.
    pub(in crate::library) fn list_similar_restrictions(
        &self,
        audio: AudioSummary,
    ) -> Vec<DecisionId> {
        self.iter_similar_marks(audio).map(|(_, id)| id).collect()
    }

    /// Returns whether `audio` is similar to that of a content that waits for a review. That need
    /// not be restricted, since its withdrawal may have ended in this scan.
    pub(in crate::library) fn is_similar_to_unreviewed(&self, audio: AudioSummary) -> bool {
        let is_review =
            |id| self.decisions.get(&id).is_some_and(|found| found.verdict == Verdict::Unreviewed);
        self.iter_marks(&[SKETCH_TAG]).any(|(mark, _)| {
            audio.is_similar_to(extract_sketch(mark))
                && (self
                    .iter_marks(&build_prefix(UNREVIEWED_CONTENT_TAG, &mark.0[1..=SKETCH_KEY_LEN])))
                .any(|(_, id)| is_review(id))
        })
    }

    /// Returns whether the file with `audio` and `stamp` is an edit of unrestricted content: that of
    /// `previous`, or that which it had before a rename.
    pub(in crate::library) fn is_approved_edit(
        &self,
        audio: AudioSummary,
        stamp: Stamp,
        previous: Option<&Entry>,
    ) -> bool {
        let previous_key = (previous.filter(|entry| self.find_reason(entry).is_none()))
            .map(|entry| self.compute_content_key(entry.hash()));
        (self.list_renamed_edit_marks(stamp).into_iter())
            .filter_map(|(mark, _)| mark.0.last_chunk().copied())
            .chain(previous_key)
            .any(|key| self.is_edit_of(audio, key))
    }

    /// Returns whether `audio` is an edit of the content with `key` that restores no restricted
    /// passage. A sketch misses a short one, so that content must have exactly `audio`, or exactly
    /// the audio of each restricted content that is similar to `audio`.
    fn is_edit_of(&self, audio: AudioSummary, key: ContentKey) -> bool {
        let Some(digest) = self.iter_digests(&key).find_map(|(digest, _)| digest) else {
            return false;
        };
        let has_same_audio = |(mark, _): (Fingerprint, DecisionId)| {
            let mut digests = self.iter_digests(&mark.0[1..=SKETCH_KEY_LEN]).peekable();
            digests.peek().is_some() && digests.all(|(other, _)| other == Some(digest))
        };
        audio.digest == Some(digest) || self.iter_similar_marks(audio).all(has_same_audio)
    }

    /// Records the content of `entry`, whose file has both a new path and new content, if that is
    /// unrestricted and has a sketch. The entry is removed before the file is read.
    pub(in crate::library) fn link_renamed_edit(&mut self, entry: &Entry) {
        let key = self.compute_content_key(entry.hash());
        let id = self.iter_digests(&key).next().map(|(_, id)| id);
        if let Some((id, file_key)) = id.zip(self.compute_file_key(entry.stamp))
            && self.find_reason(entry).is_none()
        {
            self.set_mark(id, build_mark(RENAMED_EDIT_TAG, &file_key, &key), true);
        }
    }

    fn compute_file_key(&self, stamp: Stamp) -> Option<[u8; 6]> {
        self.key.hash_file_id(stamp)?.0.last_chunk().copied()
    }

    fn list_renamed_edit_marks(&self, stamp: Stamp) -> Vec<(Fingerprint, DecisionId)> {
        let keys = self.compute_file_key(stamp).into_iter();
        keys.flat_map(|key| self.iter_marks(&build_prefix(RENAMED_EDIT_TAG, &key))).collect()
    }

    /// Ends [`Self::link_renamed_edit`] for the file of the new `entry`, and marks its content as
    /// [`Subject::ApprovedContent`] if it is.
    pub(super) fn record_approval(&mut self, entry: &Entry) {
        for (mark, id) in self.list_renamed_edit_marks(entry.stamp) {
            self.set_mark(id, mark, false);
        }
        for (_, id) in Vec::from_iter(self.iter_digests(&self.compute_content_key(entry.hash()))) {
            if self.find_reason(entry).is_none() {
                self.add_mark(id, Subject::ApprovedContent(entry.hash()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn stored_lengths_of_an_earlier_version_restrict_and_approve_no_edit() {
        let (mut restrictions, sketch) = (Restrictions::default(), Sketch([1; 12]));
        let id = restrictions.create_decision(Verdict::Withdrawn);
        let [original, redaction] = [1, 2].map(|byte| ContentHash([byte; 32]));
        restrictions.mark_content(id, original, 2000);
        for key in [original, redaction].map(|hash| restrictions.compute_content_key(hash)) {
            let sketch_mark = build_mark(SKETCH_TAG, &key[..SKETCH_KEY_LEN], &sketch.0);
            restrictions.set_mark(id, sketch_mark, true);
            restrictions.set_mark(id, build_mark(b'L', &key, &2000_u64.to_le_bytes()), true);
        }
        let digest = AudioDigest::from_bytes([0xff; 6]);
        let audio = AudioSummary { sketch, legacy_sketch: None, digest };
        assert_eq!(restrictions.list_similar_restrictions(audio), [id]);
        assert!(!restrictions.is_edit_of(audio, restrictions.compute_content_key(redaction)));
    }

    #[test]
    fn content_lacks_a_sketch_although_another_has_its_prefix() {
        let (mut restrictions, mut hashes_by_prefix) = (Restrictions::default(), HashMap::new());
        let find_collision = |index: u32| {
            let hash = ContentHash(blake3::hash(&index.to_le_bytes()).into());
            let prefix = restrictions.compute_content_key(hash)[..SKETCH_KEY_LEN].to_vec();
            Some([hashes_by_prefix.insert(prefix, hash)?, hash])
        };
        let hashes = (0..u32::MAX).find_map(find_collision).unwrap();
        let id = restrictions.create_decision(Verdict::Withdrawn);
        for hash in hashes {
            restrictions.mark_content(id, hash, 2000);
            assert_eq!(restrictions.list_unsketched_ids(hash), [id]);
            restrictions.add_sketch(
                id,
                hash,
                AudioSummary { sketch: Sketch([1; 12]), legacy_sketch: None, digest: None },
            );
            assert!(restrictions.list_unsketched_ids(hash).is_empty());
        }
    }
}
