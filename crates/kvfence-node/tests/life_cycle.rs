//! Runs nodes with a real coordinator. This file has one test because it sends SIGHUP to its process.

use std::time::Duration;

use clap::Parser;
use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights, Secrets};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::{Placement, list_targets};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest};
use kvfence_core::message::{
    Batch, CommitOutcome, Purpose, Refusal, Reply, Request, ReserveOutcome, ReserveRequest, Response,
};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{MemberState, Ring};
use kvfence_membership::{CoordinatorOptions, run_coordinator};
use kvfence_net::{ClientSecurity, Connection, NetError, ServerSecurity, bind_listener};
use kvfence_node::{NodeConfig, run_node};
use rustix::process::{Signal, getpid, kill_process};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

const OLD_SECRET: &str = "the-old-secret-of-the-cluster";
const NEW_SECRET: &str = "the-new-secret-of-the-cluster";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    config: NodeConfig,
}

struct RunningNode {
    address: String,
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<anyhow::Result<()>>,
}

async fn start_node(flags: &str) -> RunningNode {
    let line = format!("node --listen=127.0.0.1:0 --memory=2MiB --threads=1 --member-timeout=3s {flags}");
    let ((ready_sender, ready), (shutdown, shutdown_receiver)) = (oneshot::channel(), oneshot::channel());
    let task = tokio::spawn(run_node(
        Arguments::parse_from(line.split(' ')).config,
        |info| ready_sender.send(info.address.clone()).unwrap(),
        async { _ = shutdown_receiver.await },
    ));
    RunningNode { address: ready.await.unwrap(), shutdown, task }
}

async fn connect(node: &RunningNode, secret: &str) -> Result<Connection, NetError> {
    let token =
        secret.parse::<Secrets>().unwrap().issue_token(Claims { tenants: None, rights: Rights::Admin });
    kvfence_net::connect(&node.address, &ClientSecurity { token: Some(token), ..ClientSecurity::default() })
        .await
}

async fn call(connection: &mut Connection, request: Request) -> Reply {
    connection.call::<Response>(&request).await.unwrap().reply
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll).await.expect("the condition did not become true");
}

async fn fetch_ring(connection: &mut Connection) -> Ring {
    let Reply::Ring { ring, .. } = call(connection, Request::GetRing).await else {
        panic!("expected a ring")
    };
    Ring::clone(&ring)
}

#[tokio::test]
async fn nodes_join_purge_rotate_their_secret_and_leave() {
    let secrets = Some(format!("{OLD_SECRET}\n{NEW_SECRET}").parse().unwrap());
    let security = ServerSecurity { secrets, ..ServerSecurity::default() };
    let listener = bind_listener("127.0.0.1:0", &security).unwrap();
    let secret_file = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&secret_file, OLD_SECRET).unwrap();
    let flags = format!(
        "--membership=embedded://{} --secret-file={}",
        listener.local_addr().unwrap(),
        secret_file.display()
    );
    tokio::spawn(run_coordinator(listener, security, CoordinatorOptions { new_cluster: true }));
    let first = start_node(&format!("{flags} --name=first")).await;
    let second = start_node(&format!("{flags} --name=second --weight=3")).await;
    let mut writer = connect(&second, OLD_SECRET).await.unwrap();
    let is_active = |ring: Ring| ring.members.iter().all(|member| member.state == MemberState::Active);
    wait_until(async || is_active(fetch_ring(&mut writer).await)).await;
    let ring = fetch_ring(&mut writer).await;
    assert_eq!(ring.members.iter().map(|member| member.weight).collect::<Vec<_>>(), [1, 3]);

    // One block is committed before the purge, and the other is only uploaded.
    let keys = [BlockKey([1; 32]), BlockKey([2; 32])];
    let batch = Batch {
        epoch: ring.members[1].epoch,
        namespace: Namespace { tenant: "acme".into(), model_version: "v1".into(), block_bytes: 3 },
        keys: keys.into(),
        context_count: 0,
        timeout: Duration::from_secs(60),
    };
    let mut placements = (0..=u8::MAX).map(|value| Placement::from_run_key(&BlockKey([value; 32])));
    let placement =
        placements.find(|&placement| list_targets(&Ranking::new(&ring), placement)[0] == 1).unwrap();
    let request = ReserveRequest {
        batch: batch.clone(),
        placement,
        first_position: None,
        store_id: 1,
        may_split: true,
    };
    let reply = call(&mut writer, Request::Reserve(request)).await;
    let Reply::Reserved { outcomes, .. } = reply else { panic!("expected outcomes, not {reply:?}") };
    let mut commits = Vec::new();
    for (key, outcome) in keys.iter().zip(outcomes) {
        let ReserveOutcome::Granted(reservation) = outcome else { panic!("expected a reservation") };
        writer.sender.queue(0, &Request::Data { reservation }, 3);
        writer.sender.send_payload(&[b"abc"]).await.unwrap();
        commits.push(Request::Commit {
            reservation,
            checksum: Checksum::compute(key, b"abc"),
            age: Duration::ZERO,
        });
    }
    let reply = call(&mut writer, commits.remove(0)).await;
    assert!(matches!(reply, Reply::Committed { outcome: CommitOutcome::Committed, .. }), "{reply:?}");
    let purge = PurgeRequest {
        tenant: "acme".into(),
        model_version: None,
        call_id: 1,
        are_old_nodes_stopped: false,
        may_purge_all_tenants: false,
        ring_version: ring.version,
    };
    let reply = call(&mut connect(&first, OLD_SECRET).await.unwrap(), Request::Purge(purge)).await;
    assert!(matches!(reply, Reply::Purge(PurgeReply::Complete { copy_count: 1, .. })), "{reply:?}");
    let reply = call(&mut writer, commits.remove(0)).await;
    let expected = CommitOutcome::Refused(Refusal::UnknownReservation);
    assert!(matches!(reply, Reply::Committed { outcome, .. } if outcome == expected), "{reply:?}");
    let reply = call(&mut writer, Request::Probe { batch, purpose: Purpose::Lookup }).await;
    assert!(matches!(&reply, Reply::Probed { commits, .. } if *commits == [None, None]), "{reply:?}");

    std::fs::write(&secret_file, format!("{NEW_SECRET}\n")).unwrap();
    kill_process(getpid(), Signal::HUP).unwrap();
    wait_until(async || connect(&first, NEW_SECRET).await.is_ok()).await;
    assert!(matches!(connect(&first, OLD_SECRET).await, Err(NetError::Refused(_))));

    second.shutdown.send(()).unwrap();
    second.task.await.unwrap().unwrap();
    let mut observer = connect(&first, NEW_SECRET).await.unwrap();
    wait_until(async || fetch_ring(&mut observer).await.members == ring.members[..1]).await;
}
