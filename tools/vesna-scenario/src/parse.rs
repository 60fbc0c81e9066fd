//! Reads, validates and writes scenarios.
//!
//! In a scenario that was read, every node and file that a record names exists.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io::{self, BufRead, Write};
use std::ops::Not;

use serde::{Deserialize, Serialize};

use crate::{
    Action, EXTENT_LEN, Fault, FaultAction, Fetch, File, FormatError, Header, Id, Line, Link,
    NodeId, Scenario, Search, read_records, write_records,
};

/// The longest file name that Linux file systems accept, in bytes.
const MAX_NAME_LEN: usize = 255;

/// The largest time or duration. It keeps every conversion to nanoseconds within range.
const MAX_TIME_S: f64 = 1e9;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Record<'a> {
    Scenario(Cow<'a, Header>),
    Node {
        id: NodeId,
        #[serde(flatten)]
        line: Line,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        entries: Option<Vec<NodeId>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        mirror_bytes: Option<u64>,
        #[serde(default, skip_serializing_if = "Not::not")]
        is_offline: bool,
        #[serde(default, skip_serializing_if = "Not::not")]
        shares_downloads: bool,
    },
    Link(Link),
    File {
        #[serde(flatten)]
        file: Cow<'a, File>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        is_listed: Option<bool>,
    },
    Search(Cow<'a, Search>),
    Fetch(Cow<'a, Fetch>),
    Fault(Cow<'a, Fault>),
}

impl Scenario {
    /// Reads and validates a scenario.
    pub fn read(reader: impl BufRead) -> Result<Self, FormatError> {
        let mut parser: Option<Parser> = None;
        read_records(reader, |record| match (&mut parser, record) {
            (Some(parser), record) => parser.add_record(record),
            (None, Record::Scenario(header)) => {
                parser = Some(Parser::new(header.into_owned())?);
                Ok(())
            }
            (None, _) => Err("the first record must have type `scenario`".into()),
        })?;
        (parser.filter(|parser| !parser.scenario.lines.is_empty()))
            .ok_or_else(|| "the scenario has no `node` record".to_owned())
            .and_then(Parser::finish)
            .map_err(|message| FormatError { line_number: 1, message })
    }

    /// Writes the scenario as JSON Lines.
    pub fn write(&self, writer: impl Write) -> io::Result<()> {
        let records = [Record::Scenario(Cow::Borrowed(&self.header))]
            .into_iter()
            .chain((0..).zip(&self.lines).map(|(id, &line)| Record::Node {
                id,
                line,
                entries: self.entries.get(&id).cloned(),
                mirror_bytes: self.mirror_bytes.get(&id).copied(),
                is_offline: self.offline_nodes.contains(&id),
                shares_downloads: self.download_sharers.contains(&id),
            }))
            .chain(self.links.iter().copied().map(Record::Link))
            .chain(self.files.iter().map(|file| Record::File {
                file: Cow::Borrowed(file),
                is_listed: self.unlisted_files.contains(&file.id).then_some(false),
            }))
            .chain(self.actions.iter().map(|action| match action {
                Action::Search(search) => Record::Search(Cow::Borrowed(search)),
                Action::Fetch(fetch) => Record::Fetch(Cow::Borrowed(fetch)),
                Action::Fault(fault) => Record::Fault(Cow::Borrowed(fault)),
            }));
        write_records(writer, records)
    }
}

struct Parser {
    scenario: Scenario,
    links: HashSet<(NodeId, NodeId)>,
    file_ids: HashSet<Id>,
    operation_ids: HashSet<Id>,
}

impl Parser {
    fn new(header: Header) -> Result<Self, String> {
        check_range("duration_s", header.duration_s, 0.0, MAX_TIME_S)?;
        check_range("measure_from_s", header.measure_from_s, 0.0, header.duration_s)?;
        let until_s = header.measure_fetches_until_s.unwrap_or(header.duration_s);
        check_range("measure_fetches_until_s", until_s, header.measure_from_s, header.duration_s)?;
        check_range("settle_s", header.settle_s.unwrap_or(0.0), 0.0, MAX_TIME_S)?;
        check_range("listen_kbit", header.listen_kbit.unwrap_or(1.0), 1.0, 1e6)?;
        let stride = header.sparse_stride.unwrap_or(EXTENT_LEN);
        if stride == 0 || !stride.is_multiple_of(EXTENT_LEN) {
            return Err(format!(
                "`sparse_stride` is {stride}, expected a positive multiple of {EXTENT_LEN}"
            ));
        }
        Ok(Self {
            scenario: Scenario { header, ..Scenario::default() },
            links: HashSet::new(),
            file_ids: HashSet::new(),
            operation_ids: HashSet::new(),
        })
    }

    /// Checks the entries, which precede the links that they refer to.
    fn finish(self) -> Result<Scenario, String> {
        for (&node, entries) in &self.scenario.entries {
            let is_friend =
                |&entry: &NodeId| self.links.contains(&(node.min(entry), node.max(entry)));
            if let Some(entry) = entries.iter().find(|entry| !is_friend(entry)) {
                return Err(format!(
                    "`entries` of node {node} has {entry}, which is not its friend"
                ));
            }
        }
        Ok(self.scenario)
    }

    fn add_record(&mut self, record: Record<'_>) -> Result<(), String> {
        match record {
            Record::Scenario(_) => Err("only the first record may have type `scenario`".into()),
            Record::Node { id, line, entries, mirror_bytes, is_offline, shares_downloads } => {
                self.scenario.offline_nodes.extend(is_offline.then_some(id));
                self.scenario.download_sharers.extend(shares_downloads.then_some(id));
                self.scenario.entries.extend(entries.map(|entries| (id, entries)));
                self.scenario.mirror_bytes.extend(mirror_bytes.map(|quota| (id, quota)));
                self.add_node(id, line)
            }
            Record::Link(link) => self.add_link(link),
            Record::File { file, is_listed } => {
                if is_listed == Some(false) {
                    self.scenario.unlisted_files.insert(file.id.clone());
                }
                self.add_file(file.into_owned())
            }
            Record::Search(search) => {
                self.add_operation_id(&search.id)?;
                check_range("timeout_s", search.timeout_s(), 0.0, MAX_TIME_S)?;
                search.expect.iter().try_for_each(|file| self.check_file(file))?;
                self.add_action(Action::Search(search.into_owned()))
            }
            Record::Fetch(fetch) => {
                self.add_operation_id(&fetch.id)?;
                self.check_file(&fetch.file)?;
                let delay_s = fetch.download_after_s.unwrap_or(0.0);
                check_range("download_after_s", delay_s, 0.0, MAX_TIME_S)?;
                self.add_action(Action::Fetch(fetch.into_owned()))
            }
            Record::Fault(fault) => {
                self.check_fault(&fault)?;
                self.add_action(Action::Fault(fault.into_owned()))
            }
        }
    }

    fn add_node(&mut self, id: NodeId, line: Line) -> Result<(), String> {
        let expected_id = self.scenario.lines.len();
        if id as usize != expected_id {
            return Err(format!("node `id` is {id}, expected {expected_id}"));
        }
        check_rate("up_kbit", line.up_kbit)?;
        check_rate("down_kbit", line.down_kbit)?;
        check_range("delay_ms", line.delay_ms, 0.0, 1e6)?;
        check_range("jitter_ms", line.jitter_ms, 0.0, 1e6)?;
        check_range("loss_percent", line.loss_percent, 0.0, 100.0)?;
        check_range("buffer_ms", line.buffer_ms, 0.0, 1e6)?;
        self.scenario.lines.push(line);
        Ok(())
    }

    fn add_link(&mut self, link: Link) -> Result<(), String> {
        self.check_node(link.a)?;
        self.check_node(link.b)?;
        if link.a == link.b {
            return Err(format!("the link connects node {} to itself", link.a));
        }
        // A friendship that is listed from both sides is one link.
        if self.links.insert((link.a.min(link.b), link.a.max(link.b))) {
            self.scenario.links.push(link);
        }
        Ok(())
    }

    fn add_file(&mut self, mut file: File) -> Result<(), String> {
        if !self.file_ids.insert(file.id.clone()) {
            return Err(format!("file `id` {} is used twice", file.id));
        }
        let is_valid = |part: &str| !matches!(part, "" | "." | "..") && part.len() <= MAX_NAME_LEN;
        if file.name.contains('\0') || !file.name.split('/').all(is_valid) {
            return Err(format!("`name` {:?} is not a valid file name", file.name));
        }
        file.holders.iter().try_for_each(|&holder| self.check_node(holder))?;
        file.holders.sort_unstable();
        file.holders.dedup();
        self.scenario.files.push(file);
        Ok(())
    }

    fn add_operation_id(&mut self, id: &Id) -> Result<(), String> {
        match self.operation_ids.insert(id.clone()) {
            true => Ok(()),
            false => Err(format!("`id` {id} is used by an earlier search or fetch")),
        }
    }

    fn add_action(&mut self, action: Action) -> Result<(), String> {
        if self.scenario.offline_nodes.contains(&action.node()) {
            return Err(format!("node {} has `is_offline`, so it cannot act", action.node()));
        }
        self.check_node(action.node())?;
        let at_s = action.at_s();
        check_range("at_s", at_s, 0.0, MAX_TIME_S)?;
        let previous_s = self.scenario.actions.last().map_or(0.0, Action::at_s);
        if at_s < previous_s {
            return Err(format!("`at_s` is {at_s}, before the previous record's {previous_s}"));
        }
        self.scenario.actions.push(action);
        Ok(())
    }

    fn check_fault(&self, fault: &Fault) -> Result<(), String> {
        if let Some(for_s) = fault.for_s {
            check_range("for_s", for_s, 0.0, MAX_TIME_S)?;
        }
        match fault.action {
            FaultAction::Cut => fault.peer.map_or(Ok(()), |peer| self.check_node(peer)),
            FaultAction::Throttle => {
                check_rate("up_kbit", fault.up_kbit.ok_or("`throttle` needs `up_kbit`")?)
            }
            FaultAction::CorruptFile => {
                self.check_file(fault.file.as_ref().ok_or("`corrupt_file` needs `file`")?)
            }
            _ => Ok(()),
        }
    }

    fn check_node(&self, node: NodeId) -> Result<(), String> {
        match (node as usize) < self.scenario.lines.len() {
            true => Ok(()),
            false => Err(format!("node {node} has no earlier `node` record")),
        }
    }

    fn check_file(&self, file: &Id) -> Result<(), String> {
        match self.file_ids.contains(file) {
            true => Ok(()),
            false => Err(format!("file {file} has no earlier `file` record")),
        }
    }
}

fn check_rate(field: &str, kbit: f64) -> Result<(), String> {
    check_range(field, kbit, 0.0, 1e12)
}

fn check_range(field: &str, value: f64, min: f64, max: f64) -> Result<(), String> {
    match (min..=max).contains(&value) {
        true => Ok(()),
        false => Err(format!("`{field}` is {value}, expected {min} to {max}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIX: &str = concat!(
        "\u{feff}",
        r#"{"type":"scenario","name":"pair","duration_s":30,"measure_from_s":0,"settle_s":60}
{"type":"node","id":0,"up_kbit":800,"down_kbit":6000.5,"delay_ms":9,"jitter_ms":0,"loss_percent":0,"buffer_ms":50}
{"type":"node","id":1,"up_kbit":800,"down_kbit":6000,"delay_ms":9,"jitter_ms":0,"loss_percent":0,"buffer_ms":50,"entries":[0],"mirror_bytes":900}

{"type":"link","a":0,"b":1,"comment":"unknown fields are ignored"}
{"type":"file","id":"news","name":"Новости.mp3","size":5,"holders":[1]}
{"type":"fetch","id":7,"at_s":2,"node":0,"query":"новости","file":"news"}
"#
    );

    #[test]
    fn scenario_survives_round_trip() {
        let text = format!(r#"{PREFIX}{{"type":"fault","at_s":3,"action":"cut","node":0}}"#);
        let scenario = Scenario::read(text.as_bytes()).unwrap();
        assert_eq!(scenario.actions[1], Action::Fault(Fault::new(3.0, FaultAction::Cut, 0)));
        assert_eq!((scenario.header.settle_s, scenario.mirror_bytes[&1]), (Some(60.0), 900));
        assert_eq!(scenario.entries, [(1, vec![0])].into());
        let mut written = Vec::new();
        scenario.write(&mut written).unwrap();
        assert_eq!(Scenario::read(&written[..]).unwrap(), scenario);
    }

    #[test]
    fn entry_that_is_no_friend_is_refused() {
        let error =
            Scenario::read(PREFIX.replace(r#""entries":[0]"#, r#""entries":[5]"#).as_bytes());
        assert_eq!(
            error.unwrap_err().message,
            "`entries` of node 1 has 5, which is not its friend"
        );
    }

    #[test]
    fn errors_name_line_and_cause() {
        for (record, expected) in [
            (r#"{"type":"link","a":0,"b":2}"#, "node 2 has no earlier `node` record"),
            (r#"{"type":"link","a":0}"#, "missing field `b`"),
            (r#"{"type":"link","a":0"#, "EOF while parsing an object at column 20"),
            (r#"{"type":"file","id":1,"name":"../x","size":1,"holders":[]}"#, "not a valid file"),
            (r#"{"type":"search","id":7,"at_s":3,"node":0,"query":"x"}"#, "`id` 7 is used by"),
            (r#"{"type":"search","id":8,"at_s":1,"node":0,"query":"x"}"#, "before the previous"),
            (r#"{"type":"fault","at_s":3,"action":"throttle","node":0}"#, "needs `up_kbit`"),
            (r#"{"type":"fault","at_s":3,"action":"melt","node":0}"#, "unknown variant `melt`"),
        ] {
            let error = Scenario::read(format!("{PREFIX}{record}").as_bytes()).unwrap_err();
            assert_eq!(error.line_number, 8);
            assert!(error.message.contains(expected), "{error}");
        }
    }
}
