//! The file of route keys, which is overwritten in place.
//!
//! Replacing a file by renaming would leave the old keys in freed blocks, and would fail on a full
//! disk. This file has two slots of fixed size with the same content. They are written and flushed
//! one after the other, so a power loss damages at most one.

use std::fs::File;
use std::io;

use positioned_io::{ReadAt, WriteAt};
use zeroize::Zeroizing;

use super::DataDirectory;
use crate::error::IoResultExt;
use crate::file_format::Format;
use crate::{Error, platform};

const NAME: &str = "keys";

/// A multiple of every common block size, so that writing one slot cannot tear the other.
const SLOT_LEN: usize = 8192;

impl DataDirectory {
    /// Returns the route keys that were saved last, or `None` if they are absent or damaged.
    pub fn load_keys(&self) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
        let path = self.get_file_path(NAME);
        let file = File::open(&path).allow_missing().add_context("read", &path)?;
        Ok(file.and_then(|file| self.read_slot(&file, 0).or_else(|| self.read_slot(&file, 1))))
    }

    /// Overwrites the route keys, and returns when they would survive a power loss.
    pub(crate) fn save_keys(&self, encoded_keys: &[u8]) -> io::Result<()> {
        if self.0.lock_file.has_wipe_mark() {
            return Ok(());
        }
        let sealed = Zeroizing::new(self.cipher().seal(NAME, encoded_keys)?);
        let mut slot = Zeroizing::new(Vec::with_capacity(SLOT_LEN));
        slot.extend(Format::KEYS.build_header());
        slot.extend((sealed.len() as u32).to_le_bytes());
        slot.extend(sealed.iter());
        if slot.len() > SLOT_LEN {
            return Err(io::Error::other(format!("the route keys exceed {SLOT_LEN} bytes")));
        }
        slot.resize(SLOT_LEN, 0);

        let path = self.get_file_path(NAME);
        let mut file = platform::build_private_options().open(&path)?;
        let has_first_slot = self.read_slot(&file, 0).is_some();
        let has_second_slot = self.read_slot(&file, 1).is_some();
        if !has_first_slot && !has_second_slot {
            file.write_all_at(0, &Zeroizing::new(slot.repeat(2)))?;
            file.sync_data()?;
            return platform::sync_parent(&path);
        }
        // The only intact slot is overwritten last.
        for index in if has_second_slot { [0, 1] } else { [1, 0] } {
            file.write_all_at(index * SLOT_LEN as u64, &slot)?;
            file.sync_data()?;
        }
        Ok(())
    }

    fn read_slot(&self, file: &File, index: u64) -> Option<Zeroizing<Vec<u8>>> {
        let mut slot = Zeroizing::new(vec![0; SLOT_LEN]);
        file.read_exact_at(index * SLOT_LEN as u64, &mut slot).ok()?;
        let (len, body) = slot.strip_prefix(&Format::KEYS.build_header())?.split_first_chunk()?;
        self.cipher().open(NAME, body.get(..u32::from_le_bytes(*len) as usize)?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn old_keys_are_overwritten_and_one_torn_slot_loses_nothing() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::create(root.path(), None).unwrap();
        assert_eq!(directory.load_keys().unwrap(), None);
        directory.save_keys(b"the first and longer keys").unwrap();
        directory.save_keys(b"second").unwrap();
        let path = directory.get_file_path(NAME);
        let content = fs::read(&path).unwrap();
        assert!(!content.windows(4).any(|window| window == b"keys"));

        for torn_offset in [14, SLOT_LEN + 14] {
            let mut torn = content.clone();
            torn[torn_offset] ^= 1;
            fs::write(&path, torn).unwrap();
            assert_eq!(**directory.load_keys().unwrap().as_ref().unwrap(), b"second");
            directory.save_keys(b"second").unwrap();
            assert_eq!(fs::read(&path).unwrap(), content);
        }
        assert!(directory.save_keys(&[0; SLOT_LEN]).is_err());
    }
}
