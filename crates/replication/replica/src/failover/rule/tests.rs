use candor_store::Epoch;

use super::*;
use crate::Move;

/// Each epoch with its end, all committed.
fn standing(epochs: &[(u32, u64)]) -> Standing {
    let (mut end, mut parent) = (Position::START, Epoch(0));
    let runs = epochs.iter().map(|&(epoch, length)| Run {
        epoch: Epoch(epoch),
        start: std::mem::replace(&mut end, Position::START + length),
        end,
        parent: std::mem::replace(&mut parent, Epoch(epoch)),
    });
    Standing {
        runs: runs.collect(),
        committed: end,
        ..Standing::default()
    }
}

#[test]
fn a_doubted_move_needs_the_leaving_copy_once_a_staying_one_has_restarted() {
    let (leaving, joining) = (NodeId(2), NodeId(3));
    let mut claim = Assignment {
        doubted: true,
        closing: Some(Move { leaving, joining }),
        ..Assignment::new([0, 1, 2].map(NodeId).into())
    };
    let its = Standing {
        trusted: true,
        ..standing(&[(1, 1000)])
    };
    let mut heard = Heard::from([0, 1, 3].map(|node| (NodeId(node), its.clone())));
    for &node in heard.keys() {
        claim.enrol(node, its.instance, its.folder);
    }
    let awaited = |heard: &Heard| {
        Some(
            judge_copies(&claim, NotedCommit::default(), heard)
                .err()?
                .nodes,
        )
    };
    assert_eq!(awaited(&heard), None);
    heard.insert(NodeId(1), standing(&[(1, 500)]));
    assert_eq!(awaited(&heard), Some(vec![leaving]));
}

#[test]
fn a_higher_timeline_beats_one_that_it_never_knew_only_if_it_is_known_to_be_later() {
    let [low, high] = [1, 2].map(|gaps| 1 + gaps * Epoch::TIMELINE_GAP);
    let on = |timeline, epochs: &[(u32, u64)]| Standing {
        timeline: Epoch(timeline),
        ..standing(epochs)
    };
    let (lower, higher) = (
        on(low, &[(1, 1000), (low, 2000)]),
        on(high, &[(1, 1000), (high, 3000)]),
    );
    let heir = on(high, &[(1, 1000), (low, 1500), (high, 3000)]);
    let awaited_after = |noted, published, logs: [&Standing; 3]| {
        let claim = Assignment {
            published_epoch: Epoch(published),
            earlier_timelines: Some([Epoch(low)].into()),
            ..Assignment::new([0, 1, 2].map(NodeId).into())
        };
        let heard = (0..).map(NodeId).zip(logs.map(Standing::clone)).collect();
        let noted = NotedCommit {
            timeline: Epoch(noted),
            ..NotedCommit::default()
        };
        let waiting = judge_copies(&claim, noted, &heard).err()?;
        assert_eq!(waiting.reason, WaitReason::TwoTimelines);
        Some(waiting.nodes.len())
    };
    for noted in [0, low] {
        let awaited = |published, logs| awaited_after(noted.min(published), published, logs);
        assert_eq!(awaited(low, [&lower, &lower, &higher]), Some(1));
        assert_eq!(awaited(0, [&lower, &lower, &higher]), Some(1));
        assert_eq!(awaited(low, [&lower, &higher, &higher]), Some(2));
        assert_eq!(awaited(low, [&higher, &higher, &higher]), Some(3));
        assert_eq!(awaited(0, [&lower, &higher, &higher]), Some(2));
        assert_eq!(awaited(high, [&lower, &lower, &higher]), None);
        assert_eq!(awaited(low, [&lower, &lower, &heir]), None);
    }
    assert_eq!(awaited_after(low, low + 1, [&heir, &heir, &heir]), None);
}

#[test]
fn a_restored_record_does_not_show_that_the_timeline_of_one_copy_is_the_later() {
    let [low, high] = [1, 2].map(|gaps| 1 + gaps * Epoch::TIMELINE_GAP);
    let [lower, higher] = [low, high].map(|epoch| Standing {
        timeline: Epoch(epoch),
        ..standing(&[(1, 1000), (epoch, 2000)])
    });
    let claim = Assignment {
        published_epoch: Epoch(high),
        timeline: Some(Epoch(high)),
        doubted: true,
        ..Assignment::new([0, 1, 2].map(NodeId).into())
    };
    let reason = |logs: [&Standing; 3]| {
        let heard = (0..).map(NodeId).zip(logs.map(Standing::clone)).collect();
        Some(
            judge_copies(&claim, NotedCommit::default(), &heard)
                .err()?
                .reason,
        )
    };
    let waits = Some(WaitReason::TwoTimelines);
    assert_eq!(reason([&lower, &lower, &higher]), waits);
    assert_eq!(reason([&lower, &higher, &higher]), waits);
}

#[test]
fn a_log_that_both_other_copies_contradict_waits_and_so_can_be_forced() {
    let claim = Assignment::new([0, 1, 2].map(NodeId).into());
    let reason = |second_end| {
        let logs = [
            &[(1, 1000), (2, 5000)][..],
            &[(1, second_end)],
            &[(1, 2000)],
        ];
        let heard = (0..).map(NodeId).zip(logs.map(standing)).collect();
        let verdict = judge_copies(&claim, NotedCommit::default(), &heard);
        verdict.err().map(|it| it.reason)
    };
    assert_eq!(reason(1000), None);
    assert_eq!(reason(2000), Some(WaitReason::Forked));
}
