//! The content of a scenario's files.

use crate::Id;

/// Returns the unbounded, seekable stream whose first `size` bytes are the content of file `id`.
pub fn open_content(id: &Id) -> blake3::OutputReader {
    blake3::Hasher::new().update(format!("file:{id}").as_bytes()).finalize_xof()
}

/// Returns the BLAKE3 hash of the content of file `id`.
pub fn hash_content(id: &Id, size: u64) -> [u8; 32] {
    let mut content = open_content(id);
    let mut hasher = blake3::Hasher::new();
    let mut buffer = vec![0; size.min(1 << 16) as usize];
    while hasher.count() < size {
        let block_len = (size - hasher.count()).min(buffer.len() as u64) as usize;
        content.fill(&mut buffer[..block_len]);
        hasher.update(&buffer[..block_len]);
    }
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_covers_prefix_of_extendable_output() {
        for size in [0, 32, 70_000] {
            let mut content = vec![0; size];
            blake3::Hasher::new().update(b"file:12").finalize_xof().fill(&mut content);
            assert_eq!(blake3::hash(&content), hash_content(&Id::Number(12), size as u64));
        }
    }
}
