//! Reads lines of a query, a tab and a name. Prints for each whether the searcher accepts the name.

use std::io::{self, Write};

use vesna_proto::terms::Query;
use vesna_proto::{ContentHash, FileInfo, Tags};

fn main() -> io::Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    for line in io::stdin().lines() {
        let line = line?;
        let (query, name) = line.split_once('\t').ok_or(io::ErrorKind::InvalidData)?;
        let file = FileInfo {
            hash: ContentHash([0; 32]),
            name: name.to_owned(),
            directory: String::new(),
            size: 0,
            tags: Tags::default(),
        };
        writeln!(output, "{}", Query::parse(query).rank_file(&file).is_ok())?;
    }
    output.flush()
}
