//! The dashboard in a real browser.

use moefed_platform::load_config;
use moefed_protocol::config::{AdminConfig, SiteConfig};

use crate::support::{Browser, TestCluster};

const ENTER_KEY: char = '\u{e007}';

#[test]
fn dashboard_admits_operators_only_and_follows_a_round_through_a_fault() {
    let mut cluster = TestCluster::start();
    let late = cluster.prepare_submission("site-004", &[(2, 10)]);
    cluster.submit_accepted("site-000", &[(9, 1)]);
    cluster.close_round();
    cluster.submit(&late, "deferred");
    cluster.submit_accepted("site-000", &[(3, 100), (2, 10)]);
    cluster.submit_accepted("site-001", &[(3, 300)]);
    let mut outlier = cluster.prepare_submission("site-002", &[(5, 7)]);
    outlier.deltas.0.get_mut("experts.5.weight").unwrap()[4000] = -0.25;
    cluster.submit(&outlier, "accepted");
    outlier.site = "site-003".into();
    outlier.base_version = 9;
    cluster.submit(&outlier, "refused");
    cluster.run_admin_command("account suspend site-007");

    let admin: AdminConfig = load_config(cluster.nodes.get_admin_config_path()).unwrap();
    let site: SiteConfig = load_config(cluster.nodes.get_site_config_path(0)).unwrap();
    let browser = Browser::start();
    browser.open_url(&format!("https://{}/", admin.connection.addresses[4]));
    for (token, expected_text) in
        [("<b>", "unknown"), (&site.token.0, "Site"), (&admin.auditor_token.unwrap().0, "Auditor")]
    {
        browser.type_text("#token", &format!("{token}{ENTER_KEY}"));
        browser.wait_for_text("#sign-in-error", expected_text);
        assert_eq!(browser.read_text("main"), "");
    }
    browser.type_text("#token", &format!(" \"{}\"{ENTER_KEY}", admin.operator_token.unwrap().0));

    browser.wait_for_text("#progress", "4 of 8 sites counted 3 accepted 1 deferred 1 refused 2 absent 1 suspended");
    browser.wait_for_text("#diagnosis", "On schedule");
    browser.wait_for_text("#expert-shares", "site-001 300 75.0% site-000 100 25.0%");
    browser.wait_for_text("#site-table tbody tr", "2.5e-1 outlier");
    assert_eq!(browser.read_text("#site-table").matches("outlier").count(), 1);
    browser.wait_for_text("#site-table", "site-003 refused unknown_base");
    browser.click_element("#expert-2");
    browser.wait_for_text("#expert-shares", "site-004 10 50.0%");
    let leader = cluster.run_admin_command("status")["experts"][2]["stripes"][0]["leader"].take();
    browser.wait_for_text("#expert-stripes tbody td:nth-child(2)", leader.as_str().unwrap());
    browser.click_element("#contributor-site-004");
    browser.wait_for_text("#site-receipts", "0 deferred round 2");
    browser.click_element("#round-1");
    browser.click_element("#expert-9");
    browser.wait_for_text("#expert-shares", "site-000 1 100.0%");
    browser.type_text("#site-filter", "accepted");
    assert_eq!(browser.read_text("#site-table").matches("site-").count(), 1);

    let list_origins =
        "return [...new Set(performance.getEntriesByType('resource').map((entry) => new URL(entry.name).host))]";
    assert_eq!(browser.run_script(list_origins, vec![]), serde_json::json!([admin.connection.addresses[4]]));
    let insert_markup =
        "try { document.body.insertAdjacentHTML('beforeend', '<b>'); } catch (error) { return error.name; }";
    assert_eq!(browser.run_script(insert_markup, vec![]), "TypeError");

    for name in ["node-0", "node-1", "node-2"] {
        cluster.nodes.kill_node(name).unwrap();
    }
    browser.wait_for_text("#diagnosis", "The ledger has no leader");
    browser.wait_for_text("#node-table", "node-2 – down");
    browser.click_element("#sign-out");
    assert_eq!(browser.read_text("main"), "");
    assert_eq!(browser.run_script("return sessionStorage.length", vec![]), 0);
}
