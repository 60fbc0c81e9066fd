//! A MinHash sketch of a file's audio, which recognizes it after a retag or a short cut.
//!
//! A rolling hash assigns each window of 64 bytes to a bucket, which keeps its smallest hash. Two
//! files agree in a bucket with the probability that a distinct window of either is in both. So
//! silence has no weight, and a common jingle has only that of its length.

use std::fs::File;
use std::io;

use super::fingerprint::FingerprintKey;
use super::tags;

/// Shorter content may be only a header, which unrelated files have too.
pub(super) const MIN_SKETCHED_LEN: u64 = 1024;

/// Bounds the time for one file. It covers the largest recordings of the archive.
const MAX_SKETCHED_LEN: u64 = 2 << 30;

/// The bytes at the end of the audio in which an ID3v1 tag may start. A file may have several.
const MAX_TRAILER_LEN: usize = 512;

const BUCKET_COUNT: usize = 32;

/// Unrelated files reach this with a probability of 1e-14, and two with 30% in common with 1e-6.
const MIN_MATCHING_BUCKET_COUNT: u32 = 23;

/// Three bit planes of 4 bytes, each with one bit of every bucket's smallest hash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Sketch(pub(super) [u8; 12]);

/// A keyed hash of exactly the audio. The last byte has [`Self::MARKER`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct AudioDigest(pub(super) [u8; 6]);

impl AudioDigest {
    /// Distinguishes a digest from the little-endian length that earlier versions stored instead.
    const MARKER: u8 = 0x80;

    pub(super) fn from_bytes(bytes: [u8; 6]) -> Option<Self> {
        (bytes[5] & Self::MARKER != 0).then_some(Self(bytes))
    }
}

/// Computes an [`AudioDigest`], without the tags at the end of the audio.
struct AudioHasher {
    hasher: blake3::Hasher,
    /// The bytes that are not hashed yet, which include the last [`MAX_TRAILER_LEN`].
    pending: Vec<u8>,
}

impl AudioHasher {
    const BLOCK_LEN: usize = 16 << 10;

    fn new(key: FingerprintKey) -> Self {
        let key = blake3::derive_key("vesna audio digest", &key.0);
        Self { hasher: blake3::Hasher::new_keyed(&key), pending: Vec::new() }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        self.pending.extend_from_slice(bytes);
        let len =
            self.pending.len().saturating_sub(MAX_TRAILER_LEN) / Self::BLOCK_LEN * Self::BLOCK_LEN;
        self.hasher.update(self.pending.drain(..len).as_slice());
    }

    fn into_digest(mut self) -> AudioDigest {
        let len = self.pending.len();
        let tag_start = (len.saturating_sub(MAX_TRAILER_LEN)..len)
            .find(|&index| self.pending[index..].starts_with(b"TAG"));
        let mut bytes = [0; 6];
        self.hasher.update(&self.pending[..tag_start.unwrap_or(len)]);
        self.hasher.finalize_xof().fill(&mut bytes);
        bytes[5] |= AudioDigest::MARKER;
        AudioDigest(bytes)
    }
}

/// Computes a [`Sketch`].
#[derive(Clone, Copy)]
struct SketchBuilder<'a> {
    table: &'a [u64; 256],
    minima: [u64; BUCKET_COUNT],
    largest_minimum: u64,
    last_hash: u64,
}

impl<'a> SketchBuilder<'a> {
    fn new(table: &'a [u64; 256]) -> Self {
        Self { table, minima: [u64::MAX; BUCKET_COUNT], largest_minimum: u64::MAX, last_hash: 0 }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        let mut hash = self.last_hash;
        for &byte in bytes {
            hash = (hash << 1).wrapping_add(self.table[usize::from(byte)]);
            let index = (hash >> 32) as usize % BUCKET_COUNT;
            if hash < self.largest_minimum && hash < self.minima[index] {
                self.minima[index] = hash;
                self.largest_minimum = self.minima.into_iter().fold(0, u64::max);
            }
        }
        self.last_hash = hash;
    }
}

#[derive(Clone, Copy)]
pub(super) struct AudioSummary {
    pub(super) sketch: Sketch,
    /// The sketch with the headers of Ogg pages and MP4 fragments, the only one that earlier
    /// versions stored. It matches a damaged copy, whose headers cannot be told from its audio.
    pub(super) legacy_sketch: Option<Sketch>,
    /// It is `None` if a part of the audio was not read.
    pub(super) digest: Option<AudioDigest>,
}

impl AudioSummary {
    /// Reads `file`, which has `size`. Fails once `is_cancelled` returns true.
    pub(super) fn from_file(
        file: &File,
        size: u64,
        key: FingerprintKey,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<Self> {
        let range = tags::find_audio_range(file, size);
        let end = range.end.min(range.start + MAX_SKETCHED_LEN);
        if end - range.start < MIN_SKETCHED_LEN {
            return Ok(Self { sketch: Sketch::EMPTY, legacy_sketch: None, digest: None });
        }
        let mut table = [[0; 8]; 256];
        let mut output = blake3::Hasher::new_keyed(&key.0).update(b"sketch").finalize_xof();
        output.fill(table.as_flattened_mut());
        let table = table.map(u64::from_le_bytes);

        let (mut builder, mut legacy_builder) = (SketchBuilder::new(&table), None);
        let mut hasher = AudioHasher::new(key);
        tags::visit_packets(file, range.start..end, is_cancelled, |bytes, is_header| {
            if is_header {
                legacy_builder.get_or_insert(builder);
            } else {
                hasher.add_bytes(bytes);
                builder.add_bytes(bytes);
            }
            legacy_builder.iter_mut().for_each(|builder| builder.add_bytes(bytes));
        })?;
        Ok(Self {
            sketch: Sketch::from_minima(builder.minima),
            legacy_sketch: legacy_builder.map(|builder| Sketch::from_minima(builder.minima)),
            digest: (end == range.end).then(|| hasher.into_digest()),
        })
    }

    /// Returns whether the audio is similar to that of `stored`, which any version has computed.
    pub(super) fn is_similar_to(self, stored: Sketch) -> bool {
        self.legacy_sketch.into_iter().chain([self.sketch]).any(|own| own.is_similar_to(stored))
    }
}

impl Sketch {
    /// The sketch of content with too few distinct windows. It is similar to none.
    const EMPTY: Self = Self([0; 12]);

    fn from_minima(minima: [u64; BUCKET_COUNT]) -> Self {
        // The mean of the minima is inversely proportional to the distinct windows in a bucket.
        let mean: u64 = minima.iter().map(|minimum| minimum / BUCKET_COUNT as u64).sum();
        if mean > u64::MAX / (MIN_SKETCHED_LEN / 2) * BUCKET_COUNT as u64 {
            return Self::EMPTY;
        }
        // The lower bits select the bucket, and the higher ones of a minimum may all be 0.
        let planes = [37, 38, 39].map(|bit_index| {
            let bits = minima.iter().map(|minimum| (minimum >> bit_index) as u32 & 1);
            bits.fold(0, |plane, bit| plane << 1 | bit).to_le_bytes()
        });
        Self(std::array::from_fn(|index| planes.as_flattened()[index]))
    }

    /// Returns whether about two thirds or more of each of the two contents are in the other.
    pub(super) fn is_similar_to(self, other: Self) -> bool {
        self.count_matching_buckets(other) >= MIN_MATCHING_BUCKET_COUNT
            && ![self, other].contains(&Self::EMPTY)
    }

    fn count_matching_buckets(self, other: Self) -> u32 {
        let planes = self.0.as_chunks().0.iter().zip(other.0.as_chunks().0);
        let differences = planes.fold(0, |bits, (&left, &right)| {
            bits | (u32::from_le_bytes(left) ^ u32::from_le_bytes(right))
        });
        differences.count_zeros()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn generate_content(seed: u8, len: usize) -> Vec<u8> {
        let mut content = vec![0; len];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut content);
        content
    }

    /// Returns under how many of 20 keys the two contents are similar.
    fn count_matches(left: &[u8], right: &[u8]) -> usize {
        let files = [left, right].map(|content| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(content).unwrap();
            (file, content.len() as u64)
        });
        let is_match = |&seed: &u8| {
            let [left, right] = files.each_ref().map(|(file, size)| {
                AudioSummary::from_file(file, *size, FingerprintKey([seed; 32]), || false).unwrap()
            });
            left.sketch.is_similar_to(right.sketch)
        };
        (0..20).filter(is_match).count()
    }

    #[test]
    fn short_cuts_and_insertions_keep_content_similar() {
        let (audio, tag) = (generate_content(0, 200_000), generate_content(1, 5001));
        for parts in [[&tag, &audio[..]], [&audio, &tag], [&audio[..90_000], &audio[100_001..]]] {
            assert_eq!(count_matches(&audio, &parts.concat()), 20);
        }
        assert_eq!(count_matches(&audio[..1024], &audio[..1050]), 20);
    }

    fn compute_digest(content: &[u8]) -> [u8; 6] {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(content).unwrap();
        let (size, key) = (content.len() as u64, FingerprintKey([0; 32]));
        AudioSummary::from_file(&file, size, key, || false).unwrap().digest.unwrap().0
    }

    #[test]
    fn digest_covers_every_byte_of_the_audio_and_no_tag() {
        let (id3v2, id3v1) = (b"ID3\x04\0\0\0\0\0\x01\0", [&b"TAG"[..], &[1; 125]].concat());
        for len in [2000, 16_384, 16_384 + 450, 65_536, 200_000] {
            let audio = generate_content(0, len);
            let expected = compute_digest(&audio);
            assert_eq!(compute_digest(&[id3v2, &audio[..], &id3v1].concat()), expected, "{len}");
            for index in [0, len / 2, len - 513, len - 1] {
                let mut edited = audio.clone();
                edited[index] ^= 1;
                assert_ne!(compute_digest(&edited), expected, "{len} {index}");
            }
        }
    }

    #[test]
    fn digest_of_ogg_does_not_depend_on_its_pages() {
        let build_file = |audio: &[u8], segment_count: u8| {
            let header = [&b"OggS\0\0\x01"[..], &[0; 19], &[segment_count]].concat();
            let segment_lens = vec![200; segment_count.into()];
            let pages = (audio.chunks(200 * segment_lens.len()))
                .flat_map(|body| [&header, &segment_lens, body].concat());
            Vec::from_iter([&b"OggS"[..], &[0; 23]].concat().into_iter().chain(pages))
        };
        let mut audio = generate_content(0, 200_000);
        let expected = compute_digest(&build_file(&audio, 10));
        assert_eq!(compute_digest(&build_file(&audio, 250)), expected);
        audio[100_000] ^= 1;
        assert_ne!(compute_digest(&build_file(&audio, 10)), expected);
    }

    #[test]
    fn stored_sketch_with_the_headers_of_pages_or_fragments_still_matches() {
        let summarize_content = |content: &[u8]| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(content).unwrap();
            let (size, key) = (content.len() as u64, FingerprintKey([0; 32]));
            AudioSummary::from_file(&file, size, key, || false).unwrap()
        };
        let page_header = [&b"OggS\0\0\x01"[..], &[0; 19], &[1, 80]].concat();
        let formats: [(Vec<u8>, &[u8], usize); 2] = [
            ([&b"OggS"[..], &[0; 23]].concat(), &page_header, 27),
            (b"\0\0\0\x08ftyp".into(), b"\0\0\0\x08moof\0\0\0\x58mdat", 24),
        ];
        for (mut content, header, audio_offset) in formats {
            let audio = generate_content(0, 80 * 2000);
            content.extend(audio.chunks(80).flat_map(|packet| [header, packet].concat()));
            // Earlier versions read the range of the audio like a file of an unknown format.
            let stored = summarize_content(&[&[0], &content[audio_offset..]].concat()).sketch;
            let summary = summarize_content(&content);
            assert!(summary.is_similar_to(stored) && !summary.sketch.is_similar_to(stored));
        }
    }

    #[test]
    fn audio_beyond_256_mib_is_sketched() {
        let audio = generate_content(0, 200_000);
        let [original, cut] = [257 << 20, 0].map(|offset| {
            let mut file = tempfile::tempfile().unwrap();
            positioned_io::WriteAt::write_all_at(&mut file, offset, &audio).unwrap();
            let size = offset + audio.len() as u64;
            AudioSummary::from_file(&file, size, FingerprintKey([0; 32]), || false).unwrap()
        });
        assert!(original.sketch.is_similar_to(cut.sketch));
    }

    #[test]
    fn headers_between_short_packets_have_no_weight() {
        let audio = generate_content(0, 80 * 2000);
        let asf_header = [
            &b"\x30\x26\xb2\x75"[..],
            &[0; 12],
            &24_u64.to_le_bytes(),
            &[0; 16],
            &(50 + 111 * 2000_u64).to_le_bytes(),
            &[0; 16],
            &2000_u64.to_le_bytes(),
            &[1, 1],
        ]
        .concat();
        let asf_packet_header =
            [&b"\x82\0\0\x09\x5d\x01"[..], &[0; 6], &[0x81], &[1; 6], &[8; 9], &[80, 0]].concat();
        let formats: [[&[u8]; 3]; 3] = [
            [b"", b"\xff\xf1\x50\x40\x0a\xff\xfc", b""],
            [
                b"\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\x3f\xff\xff\x1f\x43\xb6\x75\xff",
                b"\xa3\xd4\x81\0\0\x80",
                b"\xec\x81\0",
            ],
            [&asf_header, &asf_packet_header, b"\0"],
        ];
        for (index, [file_header, header, padding]) in formats.into_iter().enumerate() {
            let mut file = file_header.to_vec();
            file.extend(audio.chunks(80).flat_map(|packet| [header, packet, padding].concat()));
            assert_eq!(count_matches(&file, &audio), 20, "{index}");
            for offset in 0..120 {
                let mut damaged = file[..1500 + offset].to_vec();
                damaged[offset] ^= 0xff;
                assert_eq!(count_matches(&damaged, &audio[9000..11_000]), 0, "{index} {offset}");
            }
        }
    }

    #[test]
    fn common_jingle_or_silence_makes_no_content_similar() {
        let (jingle, silence) = (generate_content(0, 60_000), vec![0; 1 << 20]);
        let [first, second] = [1, 2].map(|seed| {
            [&jingle[..], &silence, &jingle, &generate_content(seed, 140_000), &jingle].concat()
        });
        assert_eq!(count_matches(&first, &second), 0);
        assert_eq!(count_matches(&first, &jingle), 0);
        assert_eq!(count_matches(&first, &silence), 0);
        assert_eq!(count_matches(&silence[1..], &silence), 0);
    }

    #[test]
    fn cover_picture_has_no_weight() {
        type BuildFile = fn(&[u8], &[u8]) -> Vec<u8>;
        const LEN: u32 = 255 * 200;
        let containers: [BuildFile; 9] = [
            |cover, audio| [b"ID3\x04\0\0\0\x03\x0e\x38", cover, audio].concat(),
            |cover, audio| {
                [audio, cover, b"APETAGEX\0\0\0\0", &(LEN + 32).to_le_bytes(), &[0; 16]].concat()
            },
            |cover, audio| [b"fLaC\x86", &LEN.to_be_bytes()[1..], cover, audio].concat(),
            |cover, audio| [&b"OggS"[..], &[0; 22], &[200], &[255; 200], cover, audio].concat(),
            |cover, audio| {
                let len = (LEN + 8).to_be_bytes();
                [b"\0\0\0\x08ftyp", &len[..], b"moov", cover, b"\0\0\x10\x08mdat", audio].concat()
            },
            |cover, audio| {
                let len = LEN.to_le_bytes();
                [b"RIFF\0\0\0\0WAVEdata\0\x10\0\0", audio, b"id3 ", &len, cover].concat()
            },
            |cover, audio| {
                let len = LEN.to_be_bytes();
                [b"FORM\0\0\0\0AIFFSSND\0\0\x10\0", audio, b"ID3 ", &len, cover].concat()
            },
            |cover, audio| {
                let len = u64::from(LEN + 24).to_le_bytes();
                [&b"\x30\x26\xb2\x75"[..], &[0; 12], &len, cover, audio].concat()
            },
            |cover, audio| {
                let header = b"\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\x3f\xff\xff\x19\x41\xa4\x69";
                [&header[..], b"\x20\xc7\x38", cover, b"\x1f\x43\xb6\x75\x50\0", audio].concat()
            },
        ];
        let covers = [0, 1].map(|seed| generate_content(seed, LEN as usize));
        let audios = [2, 3].map(|seed| generate_content(seed, 4096));
        for (index, build_file) in containers.into_iter().enumerate() {
            let file = build_file(&covers[0], &audios[0]);
            assert_eq!(count_matches(&file, &build_file(&covers[1], &audios[0])), 20, "{index}");
            assert_eq!(count_matches(&file, &build_file(&covers[0], &audios[1])), 0, "{index}");
            for len in (0..40).chain([2000]) {
                assert_eq!(count_matches(&file[..len], &audios[1]), 0, "{index} {len}");
            }
        }
    }
}
