//! The alerts for a token that expires soon, and for a revocation that only some nodes have.

use std::time::SystemTime;

use kvfence_core::credential::{Claims, Rights, Secrets, Terms};
use kvfence_net::{ClientSecurity, connect};

use super::evaluation::{expect_alerts, scrape_metrics};
use super::run_async;
use crate::support::*;
use crate::tokens::{Fixture, SECRET};

#[test]
fn token_in_the_last_tenth_of_its_lifetime_and_revocation_on_one_node() {
    let fixture = Fixture::start(2);
    let addresses = Vec::from_iter(fixture.cluster.nodes.iter().map(|node| node.admin_address.clone()));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let open_connection = |age_seconds| {
        let terms = Terms { serial: 1, issued_at: now - age_seconds, expires_at: Some(now + 3600) };
        let claims = Claims { tenants: None, rights: Rights::Read };
        let token = SECRET.parse::<Secrets>().unwrap().issue_token_with_terms(claims, Some(terms));
        let security = ClientSecurity { token: Some(token), ..ClientSecurity::default() };
        run_async(connect(&fixture.cluster.nodes[0].address, &security)).unwrap()
    };
    let scrape_with_tokens = |token_count| {
        let count_tokens =
            || scrape_metrics(&addresses).into_keys().filter(|name| name.contains("token_remaining")).count();
        wait_until("the node lists the tokens", || count_tokens() == token_count);
        scrape_metrics(&addresses)
    };
    let _new_connection = open_connection(0);
    let healthy = scrape_with_tokens(1);
    let _old_connection = open_connection(86_400);
    fixture.revoke_tokens(0, &["0123456789abcdef"]);
    wait_until("status names the other node", || {
        fixture.print_status().contains("other revoked_tokens than cache-0 (1): cache-1 (0)")
    });
    expect_alerts(
        [healthy.clone(), healthy, scrape_with_tokens(2)],
        &["KvfenceTokenExpiring", "KvfenceRevocationsDiffer"],
    );
}
