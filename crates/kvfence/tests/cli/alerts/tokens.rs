//! The alerts for a token that expires soon, and for a revocation that only some nodes have.

use super::evaluation::{expect_alerts, scrape_metrics};
use crate::support::*;
use crate::tokens::Fixture;

#[test]
fn token_in_the_last_tenth_of_its_lifetime_and_revocation_on_one_node() {
    let fixture = Fixture::start(2);
    let addresses = Vec::from_iter(fixture.cluster.nodes.iter().map(|node| node.admin_address.clone()));
    let scrape_with_tokens = |token_count| {
        let count_tokens =
            || scrape_metrics(&addresses).into_keys().filter(|name| name.contains("token_remaining")).count();
        wait_until("the node lists the tokens", || count_tokens() == token_count);
        scrape_metrics(&addresses)
    };
    let _new_connection = fixture.open_connection(0);
    let healthy = scrape_with_tokens(1);
    let _old_connection = fixture.open_connection(86_400);
    fixture.revoke_tokens(0, &["0123456789abcdef"]);
    wait_until("status names the other node", || {
        fixture.print_status().contains("other revoked_tokens than cache-0 (1): cache-1 (0)")
    });
    expect_alerts(
        [healthy.clone(), healthy, scrape_with_tokens(2)],
        &["KvfenceTokenExpiring", "KvfenceRevocationsDiffer"],
    );
}
