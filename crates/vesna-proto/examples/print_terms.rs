//! Prints, for each line of standard input, its terms as a query, a tab, and its terms as a name.

use std::io::{self, Write};

use vesna_proto::{ContentHash, FileInfo, Tags, Term, terms};

fn main() -> io::Result<()> {
    let format_terms =
        |terms: Vec<Term>| terms.iter().map(|term| format!("{:08x} ", term.0)).collect::<String>();
    let mut output = io::BufWriter::new(io::stdout().lock());
    for line in io::stdin().lines() {
        let file = FileInfo {
            hash: ContentHash([0; 32]),
            name: line?,
            directory: String::new(),
            size: 0,
            tags: Tags::default(),
        };
        let query_terms = format_terms(terms::extract_terms(&file.name));
        writeln!(output, "{query_terms}\t{}", format_terms(terms::extract_file_terms(&file)))?;
    }
    output.flush()
}
