//! Today's relays carry what a next version adds, and no link closes over it.

use vesna_proto::Lane;
use vesna_proto::wire::{Channel, Kind, Scope, SearchMessage};
use vesna_sim::{Context, Interceptor, Message, MessageKind, NodeId, Verdict};

use crate::support::*;

const NEXT_SCOPE: Scope = Scope(200);

/// Makes an endpoint speak a next version, with other codes for requests and data, longer
/// messages, and messages and a scope of its own.
#[derive(Default)]
struct NextVersion {
    translated_count: usize,
    has_seen_next_scope: bool,
}

impl Interceptor for NextVersion {
    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        if message.get_channel() != Some(Channel::ToEntry) {
            return Verdict::Pass;
        }
        if let Some(SearchMessage::Query(mut query)) = message.parse_search() {
            (query.body.scope, query.body.extension) = (NEXT_SCOPE, [7; 100].into());
            query.body.add_work(vesna_proto::wire::MAX_ID, u32::MAX);
            let mut bytes = SearchMessage::Query(query).encode();
            Channel::ToEntry.write(&mut bytes);
            context.send(friend, Lane::Search, bytes);
        }
        match message.get_kind() {
            MessageKind::Request | MessageKind::Data => message.bytes[0] += 4,
            MessageKind::Client => message.bytes.extend([7; 9]),
            _ => {}
        }
        // An unknown type on each channel, and an unknown channel.
        for first_byte in [0x3f, 0x7f, 0xbf, 0xc0] {
            context.send(friend, message.lane, vec![first_byte, 1, 2, 3]);
        }
        Verdict::Pass
    }

    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        self.has_seen_next_scope |=
            message.list_queries().iter().any(|query| query.body.scope == NEXT_SCOPE);
        if message.get_channel() == Some(Channel::ToClient)
            && message
                .parse_header()
                .is_some_and(|header| matches!(header.kind, Some(Kind::Unknown(_))))
        {
            message.bytes[0] -= 4;
            self.translated_count += 1;
        }
        Verdict::Pass
    }
}

#[test]
fn endpoints_of_a_next_version_fetch_through_relays_of_this_one() {
    check_seeds(2, |rng| {
        let scenario = build_chain(rng, 5, 2_000_000);
        let mut network = start_network(rng, &scenario);
        [0, 5]
            .into_iter()
            .for_each(|end| network.node_mut(end).set_interceptor(NextVersion::default()));
        start_fetch(&mut network, 0);
        wait_until(&mut network, 120.0, "the download completes", |network| {
            let history = network.collect_history();
            history
                .iter()
                .any(|event| matches!(event, vesna_scenario::HistoryEvent::Completed { .. }))
        });
        let [downloader, source] =
            [0, 5].map(|end| network.node(end).get_interceptor::<NextVersion>().unwrap());
        assert!(downloader.translated_count > 100 && source.translated_count > 0);
        assert!(source.has_seen_next_scope);
        assert!(network.nodes().iter().all(|node| node.traffic().link_down_count == 0));
    });
}
