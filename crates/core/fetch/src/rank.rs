//! A reader's order of preference among the holders of one piece.

use crate::ListedHolder;

/// What a holder is to the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HolderKind {
    /// The reader itself.
    Own,
    /// Another worker.
    Worker,
    /// A notary.
    Notary,
    /// A notary that has lately failed to answer this reader. The failure detector has no part in that.
    SuspectNotary,
    /// A worker that the reader cannot dial, and would ask through a notary. That spends the operator's link both ways.
    Undialled,
}

/// Holders of one kind are preferred in their listed order, this far down the list.
const POSITIONS: u8 = 32;

/// Ranks the holders of a task's output.
///
/// Workers come first, because the notaries' links are the scarcest in the grid, unless the scheduler has listed a notary
/// first. Workers are equals, so that their readers spread evenly over them.
pub fn rank_output_holders<H>(holders: Vec<(H, HolderKind)>) -> Vec<ListedHolder<H>> {
    let prefers_notaries = holders.first().is_some_and(|&(_, kind)| is_notary(kind));
    let rank = |(position, (id, kind))| {
        let position = if is_notary(kind) { position } else { 0 };
        listed(id, kind, prefers_notaries, position)
    };
    holders.into_iter().enumerate().map(rank).collect()
}

/// Ranks the holders of an uploaded part: the volunteers that probably have it, best first, and then every notary. Only
/// the first `copies` notaries store it.
pub fn rank_input_holders<H>(mut holders: Vec<(H, HolderKind)>, copies: usize) -> Vec<ListedHolder<H>> {
    holders.retain(|&(_, kind)| kind != HolderKind::Undialled);
    let first_proxy = holders.iter().take_while(|&&(_, kind)| !is_notary(kind)).count() + copies;
    let rank = |(position, (id, kind))| ListedHolder {
        is_proxy: position >= first_proxy,
        ..listed(id, kind, false, position)
    };
    holders.into_iter().enumerate().map(rank).collect()
}

fn is_notary(kind: HolderKind) -> bool {
    matches!(kind, HolderKind::Notary | HolderKind::SuspectNotary)
}

fn listed<H>(id: H, kind: HolderKind, prefers_notaries: bool, position: usize) -> ListedHolder<H> {
    let tier = match kind {
        HolderKind::Own => 0,
        HolderKind::Notary if prefers_notaries => 1,
        HolderKind::Worker => 2,
        HolderKind::Notary => 3,
        HolderKind::SuspectNotary => 4,
        HolderKind::Undialled => 5,
    };
    let rank = tier * POSITIONS + position.min(usize::from(POSITIONS - 1)) as u8;
    ListedHolder { id, rank, is_notary: is_notary(kind), is_proxy: false }
}

#[cfg(test)]
mod tests {
    use super::{HolderKind::*, *};

    fn order(mut ranked: Vec<ListedHolder<char>>) -> String {
        ranked.sort_by_key(|holder| (holder.is_proxy, holder.rank));
        ranked.iter().map(|holder| holder.id).collect()
    }

    #[test]
    fn workers_come_before_notaries_unless_a_notary_is_listed_first() {
        let holders = vec![('w', Worker), ('s', SuspectNotary), ('n', Notary), ('o', Own)];
        assert_eq!(order(rank_output_holders(holders)), "owns");
        assert_eq!(order(rank_output_holders(vec![('n', Notary), ('w', Worker), ('o', Own)])), "onw");
        assert_eq!(order(rank_output_holders(vec![('u', Undialled), ('w', Worker), ('n', Notary)])), "wnu");
    }

    #[test]
    fn a_notary_that_would_have_to_fetch_a_part_comes_last() {
        let holders = vec![('w', Worker), ('s', SuspectNotary), ('n', Notary), ('p', Notary)];
        assert_eq!(order(rank_input_holders(holders, 2)), "wnsp");
    }
}
