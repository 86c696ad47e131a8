//! One suite that checks the store contract against the embedded coordinator and etcd.

mod support;

use kvfence_core::membership::store::{
    Condition, MAX_OPERATION_COUNT, Selector, Transaction, TransactionResult, Write,
};
use kvfence_local::{EtcdCluster, EtcdConfig};
use kvfence_membership::StoreClient;
use kvfence_net::ClientSecurity;
use support::{TestCoordinator, create_store_client};
use tokio::task::JoinSet;

fn put_value(key: &str, value: &[u8]) -> Write {
    Write::Put(key.into(), value.into())
}

fn require_value(key: &str, value: Option<&[u8]>) -> Condition {
    Condition { key: key.into(), expected: value.map(Into::into) }
}

/// Builds a transaction that reads all keys under `prefix`.
fn build_transaction(prefix: &str, conditions: &[Condition], writes: &[Write]) -> Transaction {
    Transaction {
        conditions: conditions.into(),
        writes: writes.into(),
        reads: vec![Selector::Prefix(prefix.into())],
    }
}

async fn check_conditions(store: &mut StoreClient) {
    let create = build_transaction("a/", &[require_value("a/key", None)], &[put_value("a/key", b"one")]);
    let created = store.execute(&create).await.unwrap();
    assert!(created.succeeded);
    assert_eq!(created.entries[0].value, b"one", "reads follow the writes");

    let repeated = store.execute(&create).await.unwrap();
    assert!(!repeated.succeeded);
    assert_eq!((repeated.revision, &repeated.entries), (created.revision, &created.entries));

    for (conditions, expected) in [
        (vec![require_value("a/key", Some(b"two"))], false),
        (vec![require_value("a/absent", Some(b""))], false),
        (vec![require_value("a/key", Some(b"one")), require_value("a/absent", Some(b"one"))], false),
        (vec![require_value("a/key", Some(b"one")), require_value("a/absent", None)], true),
    ] {
        let writes = [put_value("a/first", b""), put_value("a/second", b"\0\xff")];
        let result = store.execute(&build_transaction("a/", &conditions, &writes)).await.unwrap();
        assert_eq!((result.succeeded, result.entries.len()), (expected, if expected { 3 } else { 1 }));
    }
}

async fn check_revisions(store: &mut StoreClient) {
    let mut write = async |write| store.execute(&build_transaction("b/", &[], &[write])).await.unwrap();
    let delete = Write::Delete(Selector::Key("b/key".into()));
    let created = write(put_value("b/key", b"one")).await;
    let updated = write(put_value("b/key", b"one")).await;
    let deleted = write(delete.clone()).await;
    let unchanged = write(delete).await;
    let recreated = write(put_value("b/key", b"one")).await;
    assert!(created.revision < updated.revision && updated.revision < deleted.revision);
    assert_eq!((unchanged.revision, unchanged.entries.len()), (deleted.revision, 0));
    assert_eq!(updated.entries[0].create_revision, created.revision);
    assert_eq!((updated.entries[0].modify_revision, updated.entries[0].put_count), (updated.revision, 2));
    assert_eq!(recreated.entries[0].create_revision, recreated.revision);
    assert_eq!(store.execute(&Transaction::default()).await.unwrap().revision, recreated.revision);
}

async fn check_prefixes(store: &mut StoreClient) {
    let writes = ["c0", "c/é", "c/b", "c/", "c", "c/a"].map(|key| put_value(key, b""));
    let mut list_prefix = async |prefix, writes| {
        list_keys(store.execute(&build_transaction(prefix, &[], writes)).await.unwrap())
    };
    assert_eq!(list_prefix("c/", &writes).await, ["c/", "c/a", "c/b", "c/é"]);
    assert_eq!(list_prefix("c", &[Write::Delete(Selector::Prefix("c/".into()))]).await, ["c", "c0"]);
}

async fn check_ranges(store: &mut StoreClient) {
    let range = Selector::Range("e/b".into(), "e/d".into());
    let writes = ["e/a", "e/b", "e/c", "e/d"].map(|key| put_value(key, b"")).into();
    let read = Transaction { writes, reads: vec![range.clone()], ..Transaction::default() };
    assert_eq!(list_keys(store.execute(&read).await.unwrap()), ["e/b", "e/c"]);
    let delete = build_transaction("e/", &[], &[Write::Delete(range)]);
    assert_eq!(list_keys(store.execute(&delete).await.unwrap()), ["e/a", "e/d"]);
}

async fn check_reads_of_changes(store: &mut StoreClient) {
    let mut revisions = Vec::new();
    for key in ["f/a", "f/b", "f/c", "f/a", "g"] {
        revisions.push(
            store.execute(&build_transaction("f/", &[], &[put_value(key, b"")])).await.unwrap().revision,
        );
    }
    let mut list_changes = async |revision, writes: &[Write]| {
        let reads = vec![Selector::ModifiedAfter("f/".into(), revision)];
        list_keys(
            store
                .execute(&Transaction { writes: writes.into(), reads, ..Transaction::default() })
                .await
                .unwrap(),
        )
    };
    assert_eq!(list_changes(0, &[]).await, ["f/a", "f/b", "f/c"]);
    assert_eq!(list_changes(revisions[1], &[]).await, ["f/a", "f/c"]);
    assert_eq!(
        list_changes(revisions[4], &[put_value("f/d", b"")]).await,
        ["f/d"],
        "reads follow the writes"
    );
    assert_eq!(list_changes(u64::MAX, &[]).await, [""; 0]);
}

fn list_keys(result: TransactionResult) -> Vec<String> {
    result.entries.into_iter().map(|entry| entry.key).collect()
}

async fn check_limits(store: &mut StoreClient) {
    let read_many =
        |count| Transaction { reads: vec![Selector::Key("c".into()); count], ..Transaction::default() };
    assert!(store.execute(&read_many(MAX_OPERATION_COUNT + 1)).await.is_err());
    assert_eq!(
        store.execute(&read_many(MAX_OPERATION_COUNT)).await.unwrap().entries.len(),
        MAX_OPERATION_COUNT
    );
}

async fn check_concurrent_increments(url: &str) {
    let mut writers = JoinSet::new();
    for _ in 0..4 {
        let mut store = create_store_client(url, &[], ClientSecurity::default());
        writers.spawn(async move {
            let (mut counter, mut written) = (None::<Vec<u8>>, Vec::new());
            while written.len() < 25 {
                let next = counter.as_ref().map_or(0, |counter| counter[0] + 1);
                let conditions = [require_value("d/counter", counter.as_deref())];
                let increment = build_transaction("d/", &conditions, &[put_value("d/counter", &[next])]);
                let mut result = store.execute(&increment).await.unwrap();
                written.extend(result.succeeded.then_some(next));
                counter = result.entries.pop().map(|entry| entry.value);
            }
            written
        });
    }
    let mut written = writers.join_all().await.concat();
    written.sort_unstable();
    assert_eq!(written, Vec::from_iter(0..100));
}

async fn check_store_contract(url: &str) {
    let mut store = create_store_client(url, &[], ClientSecurity::default());
    check_conditions(&mut store).await;
    check_revisions(&mut store).await;
    check_prefixes(&mut store).await;
    check_ranges(&mut store).await;
    check_reads_of_changes(&mut store).await;
    check_limits(&mut store).await;
    check_concurrent_increments(url).await;
}

#[tokio::test]
async fn coordinator_meets_the_store_contract() {
    let coordinator = TestCoordinator::start_new_cluster();
    check_store_contract(&coordinator.url).await;
}

#[tokio::test]
async fn etcd_meets_the_store_contract() {
    let etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    check_store_contract(&etcd.get_membership_url()).await;
}
