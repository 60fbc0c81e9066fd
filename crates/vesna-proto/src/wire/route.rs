//! The layouts of routes, whose layers `route` seals.

use rand::Rng;

/// The first cipher block of a layer: the only part that names a link.
pub(crate) const HEAD_LEN: usize = 16;

/// The bytes of the inner route that share the head with a slot.
pub(crate) const CARRY_LEN: usize = HEAD_LEN - Route::SLOT_LEN;

/// It leaves 20 slots for relays beside the most virtual hops. See `journal/route-length.md`.
pub(crate) const SLOT_COUNT: usize = 31;

/// A path as nested layers, each of which only one node can open.
///
/// The length is fixed: a push drops the last slot, and a pop appends a random one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route(pub [u8; Self::LEN]);

impl Route {
    /// The length of a slot, in bytes. It holds the start of a link number.
    pub const SLOT_LEN: usize = 5;

    /// The length of a route, in bytes.
    pub const LEN: usize = SLOT_COUNT * Self::SLOT_LEN + CARRY_LEN;

    /// Replaces the last `slot_count` slots, as that many pushes followed by pops would.
    pub(crate) fn erase_slots(&mut self, slot_count: u8, rng: &mut impl Rng) {
        let start = Self::LEN.saturating_sub(usize::from(slot_count) * Self::SLOT_LEN);
        rng.fill_bytes(&mut self.0[start..]);
    }
}

/// The first bytes of the inner route, which share the head of a layer with its slot number.
pub(crate) type Carry = [u8; HEAD_LEN - 2];

/// The path back to a searcher, in slots of one byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryRoute(pub [u8; Self::LEN]);

impl QueryRoute {
    /// The length of a query's route, in bytes.
    pub const LEN: usize = SLOT_COUNT + HEAD_LEN - 1;

    /// Returns the bytes by which a relay recognizes this route inside its own layer.
    pub(crate) fn get_carry(&self) -> Carry {
        std::array::from_fn(|index| self.0[index])
    }

    /// Replaces the last `slot_count` slots, as that many pushes followed by pops would.
    pub(crate) fn erase_slots(&mut self, slot_count: u8, rng: &mut impl Rng) {
        rng.fill_bytes(&mut self.0[Self::LEN.saturating_sub(slot_count.into())..]);
    }
}

/// The route that a cell follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ForwardRoute {
    /// For the kinds of a hit's class. Every node receives routes to all searchers, so no other
    /// kind may follow one: a friend could send bulk data along it.
    Query(QueryRoute),
    Circuit(Route),
}

impl ForwardRoute {
    pub(crate) fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Query(route) => &route.0,
            Self::Circuit(route) => &route.0,
        }
    }

    /// Replaces the last `slot_count` slots, as that many pushes followed by pops would.
    pub(crate) fn erase_slots(&mut self, slot_count: u8, rng: &mut impl Rng) {
        match self {
            Self::Query(route) => route.erase_slots(slot_count, rng),
            Self::Circuit(route) => route.erase_slots(slot_count, rng),
        }
    }
}

impl From<QueryRoute> for ForwardRoute {
    fn from(route: QueryRoute) -> Self {
        Self::Query(route)
    }
}

impl From<Route> for ForwardRoute {
    fn from(route: Route) -> Self {
        Self::Circuit(route)
    }
}
