use std::sync::Arc;

use candor_disk::{
    Buffer, DatabaseId, Disk, Fault, FaultOptions, FaultyDisk, FileId, FileKind, MemoryDisk,
};
use candor_store::{PAGE_BYTES, PageId};
use serde_json::{Value, json};

use super::Injector;

struct Rig {
    disk: Arc<FaultyDisk<Arc<dyn Disk>>>,
    injector: Injector,
}

impl Rig {
    fn new() -> Self {
        let inner: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let disk = Arc::new(FaultyDisk::new(inner, FaultOptions::simulation(1)));
        let injector = Injector::new(disk.clone(), [DatabaseId(0)].into());
        Self { disk, injector }
    }

    fn order(&self, body: Value) -> anyhow::Result<()> {
        let action = serde_json::from_slice(body.to_string().as_bytes())?;
        Ok(self.injector.apply(action, || {})?)
    }

    fn write(&self, kind: FileKind, page: u32) {
        let database = DatabaseId(0);
        let bytes = [Arc::new(Buffer::padded(&[7; PAGE_BYTES]))];
        (self
            .disk
            .write(FileId { database, kind }, PageId(page).offset(), &bytes))
        .unwrap();
    }

    fn damaged(&self) -> Value {
        json!(self.injector.ledger(true).damaged)
    }
}

#[test]
fn a_bad_order_is_refused_with_its_reason_and_changes_nothing() {
    let script = |extra: Value| {
        let mut body = json!({"action": "script", "fault": "drop", "database": 0, "file": "log"});
        (body.as_object_mut().unwrap()).extend(extra.as_object().unwrap().clone());
        body
    };
    let rates = |rates| json!({"action": "rates", "rates": rates});
    let flip = json!({"action": "flip-bit", "database": 0, "file": "log", "offset": 0});
    let cases = [
        (json!({}), "`action`"),
        (json!({"action": "melt"}), "unknown variant `melt`"),
        (json!({"action": "lose-cache", "files": []}), "`files`"),
        (rates(json!({"rust": 0.1})), "unknown variant `rust`"),
        (rates(json!({"drop": 2})), "between 0 and 1"),
        (rates(json!({"drop": 0.6, "tear": 0.6})), "add up"),
        (rates(json!({"lost-cache": 0.1})), "no probability"),
        (
            json!({"action": "start-cache-fault", "databases": [0, 4]}),
            "database 4",
        ),
        (script(json!({"database": 9})), "database 9"),
        (script(json!({"file": "index"})), "`index`"),
        (script(json!({"fault": "lost-cache"})), "cannot be scripted"),
        (script(json!({"page": 1})), "only the file"),
        (script(json!({"times": 0})), "at least 1"),
        (json!({"action": "slow", "delay": 1}), "`delay`"),
        (json!({"action": "slow", "delay_ms": 1 << 30}), "at most"),
        (json!({"action": "slow", "stall_ms": 9}), "must be shorter"),
        (flip, "the file has 0 bytes"),
    ];
    for (body, words) in cases {
        let rig = Rig::new();
        let refusal = rig.order(body.clone()).unwrap_err().to_string();
        assert!(refusal.contains(words), "{body}: {refusal}");
        rig.write(FileKind::Log, 0);
        assert_eq!(rig.disk.ledger().total().injected, 0, "{body}");
    }
}

#[test]
fn a_script_strikes_its_page_alone_and_only_once() {
    let rig = Rig::new();
    let script =
        json!({"action": "script", "fault": "drop", "database": 0, "file": "pages", "page": 2});
    rig.order(script).unwrap();
    (1..=3).for_each(|page| rig.write(FileKind::Pages, page));
    assert_eq!(
        rig.damaged(),
        json!([{"database": 0, "file": "pages", "page": 2}])
    );
    rig.write(FileKind::Pages, 2);
    assert_eq!(rig.damaged(), json!([]));
}

#[test]
fn rates_hold_for_their_files_until_cleared() {
    let rig = Rig::new();
    let rates = json!({"action": "rates", "rates": {"reorder": 1}, "files": ["map"]});
    rig.order(rates).unwrap();
    FileKind::ALL
        .into_iter()
        .for_each(|kind| rig.write(kind, 0));
    rig.order(json!({"action": "clear"})).unwrap();
    rig.write(FileKind::MapA, 1);
    assert_eq!(rig.injector.ledger(false).injected[&Fault::Reorder], 2);
    assert_eq!(rig.damaged(), json!([]));
}

#[test]
fn pages_are_at_stake_until_the_cache_is_lost() {
    let rig = Rig::new();
    rig.order(json!({"action": "start-cache-fault"})).unwrap();
    rig.write(FileKind::Pages, 5);
    rig.write(FileKind::Log, 0);
    let figures = || {
        let ledger = rig.injector.ledger(false);
        (ledger.pages_at_stake, ledger.damaged_pages)
    };
    assert_eq!(figures(), (1, 0));
    rig.order(json!({"action": "lose-cache"})).unwrap();
    assert_eq!(figures(), (0, 1));
}
