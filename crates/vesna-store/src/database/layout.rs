//! Under which name and ID a row is stored, and what its seal covers.
//!
//! Without a passphrase, a row is stored under the name of its table. With one, that name would show
//! what the owner does, and how much of it. So the rows of all tables form one *group*, in which they
//! have random IDs and padded lengths, and only the seal names the table. Release 0.3.0 had no groups.

use std::io;
use std::path::Path;

use zeroize::Zeroizing;

use super::row::Row;
use crate::Error;
use crate::cipher::Cipher;
use crate::directory::database_file::{RowId, SHORT_PART_LEN};

/// The group of every table but [`WIPE_TABLES`]. No table has the name of a group.
const MAIN_GROUP: &str = "*";

/// The group of [`WIPE_TABLES`].
const WIPE_GROUP: &str = "+";

/// In their order, which is before that of every table.
pub(super) const GROUPS: [&str; 2] = [MAIN_GROUP, WIPE_GROUP];

/// What a wipe reads before it has the passphrase. It must not wait to read all other rows too.
const WIPE_TABLES: [&str; 4] = ["download_tombstones", "downloads", "imported", "shares"];

/// The bytes of an ID in a group that depend on the row's key. The rest tells its table.
const KEY_HASH_LEN: usize = 12;

/// Returns the group of `table_name`, if `cipher` has a key.
pub(super) fn find_group(table_name: &str, cipher: &Cipher) -> Option<&'static str> {
    cipher.master_key().map(|_| get_group(table_name))
}

pub(super) fn get_group(table_name: &str) -> &'static str {
    if WIPE_TABLES.contains(&table_name) { WIPE_GROUP } else { MAIN_GROUP }
}

/// Returns every name under which a row of `table_names` may be stored.
pub(super) fn list_stored_names<'a>(table_names: &[&'a str]) -> Vec<&'a str> {
    let is_used = |group: &&str| table_names.iter().any(|name| get_group(name) == *group);
    GROUPS.into_iter().filter(is_used).chain(table_names.iter().copied()).collect()
}

/// Returns the ID of `row` of `table_name` under `stored_name`.
pub(super) fn compute_id(stored_name: &str, table_name: &str, row: &Row, cipher: &Cipher) -> RowId {
    let id = row.compute_id(cipher);
    if !GROUPS.contains(&stored_name) {
        return id;
    }
    let input = [&id, table_name.as_bytes()].concat();
    let digest = cipher.compute_keyed_hash("vesna 1 grouped row key", &input);
    append_table_tag(&digest.as_bytes()[..KEY_HASH_LEN], table_name, cipher)
}

/// Returns whether `id`, in a group, is that of a row of `table_name`. It needs no intact seal.
pub(super) fn is_id_of_table(id: &[u8], table_name: &str, cipher: &Cipher) -> bool {
    id.get(..KEY_HASH_LEN)
        .is_some_and(|key_hash| id.starts_with(&append_table_tag(key_hash, table_name, cipher)))
}

fn append_table_tag(key_hash: &[u8], table_name: &str, cipher: &Cipher) -> RowId {
    let input = [key_hash, table_name.as_bytes()].concat();
    let digest = cipher.compute_keyed_hash("vesna 1 table tag", &input);
    std::array::from_fn(|index| *key_hash.get(index).unwrap_or(&digest.as_bytes()[index]))
}

/// Seals `row` for `group`, as the table's name, a line feed, the row, and spaces up to whole parts.
pub(super) fn seal_in_group(
    group: &str,
    table_name: &str,
    row: &Row,
    cipher: &Cipher,
) -> io::Result<Vec<u8>> {
    let sealed_len = table_name.len() + 1 + row.as_str().len() + Cipher::OVERHEAD;
    let len = sealed_len.next_multiple_of(SHORT_PART_LEN) - Cipher::OVERHEAD;
    let mut plaintext = Zeroizing::new(Vec::with_capacity(len));
    plaintext.extend([table_name, "\n", row.as_str()].map(str::as_bytes).into_iter().flatten());
    plaintext.resize(len, b' ');
    cipher.seal(&super::row::build_label(group), &plaintext)
}

/// Returns the table and the row of what is stored under `stored_name` in the database at `path`.
pub(super) fn open_row(
    stored_name: &str,
    sealed: &[u8],
    cipher: &Cipher,
    path: &Path,
) -> Result<(String, Row), Error> {
    let row = Row::open(stored_name, sealed, cipher, path)?;
    if !GROUPS.contains(&stored_name) {
        return Ok((stored_name.to_owned(), row));
    }
    let (table_name, text) = row.as_str().split_once('\n').unwrap_or_default();
    Ok((table_name.to_owned(), Row::from_text(text.trim_ascii_end())))
}
