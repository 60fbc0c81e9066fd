//! Any query can rank any file name.

#![no_main]

use vesna_proto::terms::{Query, extract_file_terms};
use vesna_proto::{ContentHash, FileInfo, Tags};

libfuzzer_sys::fuzz_target!(|input: (&str, String, String)| {
    let (text, name, directory) = input;
    let (hash, tags) = (ContentHash([0; 32]), Tags::default());
    let file = FileInfo { hash, name, directory, size: 1, tags };
    let (query, file_terms) = (Query::parse(text), extract_file_terms(&file));
    if query.rank_file(&file).is_ok() {
        let is_candidate = query.list_terms().iter().all(|term| file_terms.contains(term));
        assert!(is_candidate, "the network's terms would not find a file that matches");
    }
});
