//! The dashboard in a real browser.

use std::path::Path;

use moefed_platform::load_config;
use moefed_protocol::config::{AdminConfig, SiteConfig};
use serde_json::{Value, json};

use crate::restore::replace_disks;
use crate::support::{Browser, TestCluster, wait_until};

const ENTER_KEY: char = '\u{e007}';

pub fn open_dashboard(cluster: &TestCluster) -> Browser {
    let admin: AdminConfig = load_config(cluster.nodes.get_admin_config_path()).unwrap();
    let browser = Browser::start(&cluster.get_path("ca.pem"));
    browser.open_url(&format!("https://{}/", admin.connection.addresses.last().unwrap()));
    browser
}

pub fn sign_in(browser: &Browser, cluster: &TestCluster) {
    let admin: AdminConfig = load_config(cluster.nodes.get_admin_config_path()).unwrap();
    browser.type_text("#token", &format!(" \"{}\"{ENTER_KEY}", admin.operator_token.unwrap().0));
}

pub fn report_loss(browser: &Browser, cluster: &TestCluster, site_index: usize, record_count: u32, loss: f64) {
    let version = cluster.run_admin_command("status")["version"].take();
    let report = json!({"version": version, "record_count": record_count, "metrics": {"loss": loss}});
    send_report(browser, &cluster.nodes.get_site_config_path(site_index), &report);
}

pub fn send_report(browser: &Browser, site_config_path: &Path, report: &Value) {
    let site: SiteConfig = load_config(site_config_path).unwrap();
    let headers = json!({"authorization": format!("Bearer {}", site.token.0)});
    let request = json!({"method": "POST", "headers": headers, "body": report.to_string()});
    assert_eq!(browser.run_script("return (await fetch('v1/evaluations', arguments[0])).status", vec![request]), 200);
}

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
    let browser = open_dashboard(&cluster);
    for (token, expected_text) in [
        (site.token.0.as_str(), "not an active operator's"),
        ("<b>", "does not know this token"),
        (&admin.auditor_token.unwrap().0, "not an active operator's"),
    ] {
        browser.type_text("#token", &format!("{token}{ENTER_KEY}"));
        browser.wait_for_text("#sign-in-error", expected_text);
        assert_eq!(browser.read_text("main"), "");
    }
    sign_in(&browser, &cluster);

    browser.wait_for_text("#progress", "4 of 8 sites counted 3 accepted 1 deferred 1 refused 2 absent 1 suspended");
    browser.wait_for_text("#diagnosis", "the median, counted in round 2: site-002.");
    browser.wait_for_text("#diagnosis", "1 site with a refusal in round 2: site-003.");
    browser.wait_for_text("#expert-ranking tbody", "1 3 2 400 2 2 2 20 3 5 1 7");
    browser.wait_for_text("#expert-shares", "site-001 300 75.0% site-000 100 25.0%");
    browser.wait_for_text("#site-table tbody tr", "2.5e-1 outlier");
    assert_eq!(browser.read_text("#site-table").matches("outlier").count(), 1);
    browser.wait_for_text("#site-table", "consortium");
    browser.wait_for_text("#site-table", "ready consortium");
    browser.wait_for_text("#site-table", "never connected");
    browser.wait_for_text("#site-table", "site-003 refused unpublished base");
    browser.click_element("#expert-2");
    browser.wait_for_text("#expert-shares", "site-004 10 50.0%");
    let leader = cluster.run_admin_command("status")["experts"][2]["stripes"][0]["leader"].take();
    browser.wait_for_text("#expert-stripes tbody td:nth-child(2)", leader.as_str().unwrap());
    browser.click_element("#contributor-site-004");
    browser.wait_for_text("#site-receipts", "2 0 deferred It missed its own round");
    browser.click_element("#refusals-2-site-003");
    browser.wait_for_text("#site-receipts", "2 9 refused Its base version was not published");
    browser.wait_for_text("#site-receipts td", ":");
    browser.click_element("#round-1");
    browser.click_element("#expert-9");
    browser.wait_for_text("#expert-shares", "site-000 1 100.0%");
    browser.wait_for_text("#site-table", "site-007 absent");
    browser.wait_for_text("#overview", "Round 1 Published 1 of 8 sites counted");
    assert_eq!(browser.run_script("return location.hash", vec![]), "#expert=9&site=site-003&round=1");
    browser.run_script("history.back()", vec![]);
    browser.wait_for_text("#expert-name", "Expert 2");
    browser.type_text("#site-filter", "accepted");
    assert_eq!(browser.read_text("#site-table").matches("site-").count(), 1);

    let list_origins =
        "return [...new Set(performance.getEntriesByType('resource').map((entry) => new URL(entry.name).host))]";
    assert_eq!(browser.run_script(list_origins, vec![]), json!([admin.connection.addresses[4]]));
    let insert_markup =
        "try { document.body.insertAdjacentHTML('beforeend', '<b>'); } catch (error) { return error.name; }";
    assert_eq!(browser.run_script(insert_markup, vec![]), "TypeError");

    for name in ["node-0", "node-1", "node-2"] {
        cluster.nodes.kill_node(name).unwrap();
    }
    browser.wait_for_text("#diagnosis", "The ledger has no leader, so rounds are blocked");
    browser.click_element("#follow");
    browser.wait_for_text("#countdown", "Blocked");
    browser.wait_for_text("#sites .notice", "Out of date: the ledger has no leader");
    browser.click_element("#site-link-site-000");
    browser.wait_for_text("#verdicts", "Verdicts of site-000 Unavailable");
    assert_eq!(browser.read_text("#site-receipts"), "");
    browser.wait_for_text("#node-table", "node-2 – down");
    browser.click_element("#sign-out");
    assert_eq!(browser.read_text("main"), "");
    assert_eq!(browser.run_script("return sessionStorage.length", vec![]), 0);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#diagnosis", "runbook MoefedNoQuorum");
    browser.wait_for_text("#sites .notice", "Unavailable: the ledger has no leader");
}

#[test]
fn dashboard_shows_no_healthy_state_while_its_node_hangs_or_is_dead() {
    // The page's own timers fire in order, so a loaded machine does not change the result.
    const READ_OVERVIEW_AT_AGE_LIMIT: &str = "
        const { sources } = await import('./dashboard/sources.js');
        const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
        while (performance.now() - sources.status.updatedAtMs < 4500) await sleep(50);
        await sleep(400);
        return document.getElementById('overview').innerText;";
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    cluster.submit_accepted("site-000", &[(1, 10)]);
    let browser = open_dashboard(&cluster);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#overview", "Nodes ready 3 / 3 On schedule. Nothing needs attention.");
    let check_unknown_state = || {
        browser.wait_for_text("#overview", "Nodes ready ? The state of the cluster is unknown");
        browser.wait_for_text("#sites .notice", "Out of date");
        assert_eq!(browser.read_text("#node-table").matches("unknown").count(), 3);
        assert!(!browser.read_text("#diagnosis").contains("Nothing needs attention"));
    };

    let serving_node = cluster.nodes.get_node("node-2").unwrap();
    serving_node.pause().unwrap();
    let overview = browser.run_script(READ_OVERVIEW_AT_AGE_LIMIT, vec![]);
    assert!(overview.as_str().unwrap().contains("does not answer"), "{overview}");
    check_unknown_state();
    serving_node.resume().unwrap();
    browser.wait_for_text("#diagnosis", "Nothing needs attention");

    cluster.nodes.kill_node("node-0").unwrap();
    browser.wait_for_text("#diagnosis", "Rounds continue without it. Read its log and start it");
    cluster.nodes.kill_node("node-2").unwrap();
    check_unknown_state();
    cluster.nodes.kill_node("node-1").unwrap();
    check_unknown_state();
    browser.click_element("#sign-out");
    sign_in(&browser, &cluster);
    browser.wait_for_text("#sign-in-error", "does not answer. Try another node");
}

#[test]
fn dashboard_plots_quality_names_missing_sites_and_keeps_a_text_selection() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#quality", "No site has reported a metric");
    for loss in [4.0, 2.0, 1.0] {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        report_loss(&browser, &cluster, 0, 300, loss);
        report_loss(&browser, &cluster, 1, 100, 2.0 * loss);
    }
    browser.wait_for_text("#quality-version", "version 3, mean 1.25");
    browser.wait_for_text("#quality-table", "site-001 2 100 site-000 1 300");
    let list_titles = "return [...document.querySelectorAll('#quality-plot title')].map((title) => title.textContent)";
    assert_eq!(
        browser.run_script(list_titles, vec![]),
        json!(["site-000", "site-001", "Version 1: 5, 2 sites", "Version 2: 2.5, 2 sites", "Version 3: 1.25, 2 sites"])
    );
    browser.click_element("#quality-of-site-001");
    browser.wait_for_text("#quality-legend", "site-001");
    browser.wait_for_text("#diagnosis", "7 sites missed the last 3 rounds: site-001, site-002");

    // The submission moves the selected text's row to the top of the table.
    browser.run_script("getSelection().selectAllChildren(document.getElementById('site-link-site-005'))", vec![]);
    cluster.submit_accepted("site-005", &[(1, 10)]);
    browser.wait_for_text("#site-table tbody tr", "site-005 accepted");
    assert_eq!(browser.run_script("return getSelection().toString()", vec![]), "site-005");

    browser.type_text("#round-number", &format!("99{ENTER_KEY}"));
    browser.wait_for_text("#sites .notice", "Unavailable: there is no round 99");
}

#[test]
fn dashboard_marks_a_shifted_mean_and_a_worsening_site_and_shows_the_selection_on_a_phone() {
    const IS_IN_VIEW: &str = "
        const element = document.querySelector(arguments[0]);
        const box = element?.getBoundingClientRect();
        return element?.contains(document.elementFromPoint(box.right - 2, box.top + box.height / 2));";
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    for version in 1..=14 {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        report_loss(&browser, &cluster, 1, 100, f64::from(version));
        if version < 14 {
            report_loss(&browser, &cluster, 0, 900, f64::from(14 - version));
        }
    }
    sign_in(&browser, &cluster);
    browser.wait_for_text("#quality-version", "version 13, mean 2.2");
    browser.wait_for_text("#quality-table", "site-001 13 100 getting worse site-000 1 900");
    browser.wait_for_text("#diagnosis", "1 site getting worse in loss: site-001.");
    browser.click_element("#quality-plot circle.shifted");
    browser.wait_for_text("#quality-version", "version 14, mean 14, 1 site (1 missing)");

    browser.resize_window(390, 800);
    browser.run_script("location.hash = 'round=2&site=site-000'", vec![]);
    let wait_until_in_view =
        |selector: &str| wait_until(selector, || browser.run_script(IS_IN_VIEW, vec![selector.into()]) == true);
    browser.wait_for_text("#site-receipts tr.selected", "2 accepted Counted.");
    wait_until_in_view("#site-receipts tr.selected .wrapped");
    for (id, selector) in [("history", "#history tr.selected"), ("node-table", "#node-table .badge")] {
        browser.run_script("document.getElementById(arguments[0]).scrollIntoView()", vec![id.into()]);
        wait_until_in_view(selector);
    }
    browser.resize_window(1500, 1400);
    browser.wait_for_text("#node-table td:nth-child(7)", "–");

    cluster.run_admin_command("round pause");
    browser.wait_for_text("#diagnosis .suspended", "Rounds are paused");
    cluster.nodes.stop().unwrap();
    browser.wait_for_text("#diagnosis .suspended", "Training had stopped at version 14");
}

#[test]
fn dashboard_shows_an_overdue_round_as_blocked_and_never_mixes_two_rounds() {
    const RENDER_OVERVIEW: &str = "
        const { sources } = await import('./dashboard/sources.js');
        const { renderOverview } = await import('./dashboard/overview.js');
        const status = { ...sources.status.value, open_round: 2, closing_round: 1, remaining_ms: 0 };
        status.load = { headroom: -0.25, is_saturated: true };
        const [openRound, selection] = [sources.openRound.value, { round: null }];
        renderOverview({ status, openRound, shownRound: openRound, selection, failures: {}, statusTimeMs: performance.now() });
        return document.getElementById('overview').innerText.replace(/\\s+/g, ' ');";
    let cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#progress", "0 of 8 sites counted");
    let overview = browser.run_script(RENDER_OVERVIEW, vec![]);
    assert!(overview.as_str().unwrap().starts_with("Round 2 Blocked ? sites counted"), "{overview}");
    assert!(overview.as_str().unwrap().contains("Headroom -25%"), "{overview}");
}

#[test]
fn dashboard_plots_and_pages_across_a_restore_and_shows_a_finished_study_without_a_warning() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    for loss in [4.0, 2.0] {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        report_loss(&browser, &cluster, 0, 100, loss);
    }
    let mut submission = cluster.prepare_submission("site-000", &[(1, 10)]);
    let backup_path = cluster.get_path("backup");
    cluster.run_admin_command(&format!("backup create {}", backup_path.display()));
    replace_disks(&cluster, "old");
    let report = cluster.run_admin_command(&format!("backup restore {}", backup_path.display()));
    cluster.run_admin_command("backup confirm");
    let version = report["version"].as_u64().unwrap();
    cluster.wait_until_ready();
    report_loss(&browser, &cluster, 0, 100, 1.0);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#quality-version", "mean 1");
    let list_positions =
        "return [...document.querySelectorAll('#quality-plot circle')].map((it) => it.cx.baseVal.value)";
    assert_eq!(browser.run_script(list_positions, vec![]), json!([52, 456, 860]));
    browser.click_element("#older-rounds");
    browser.wait_for_text("#round-2", "2");
    assert_eq!(browser.read_text("#history-pages"), "Newer");
    browser.click_element("#newer-rounds");
    browser.wait_for_text("#history", "revert to 2");

    submission.base_version = version;
    cluster.submit(&submission, "accepted");
    cluster.run_admin_command("study finish");
    submission.base_version = version + 1;
    cluster.submit(&submission, "refused");
    browser.wait_for_text("#overview", "Finished 1 of 8 sites counted 1 accepted 7 absent");
    assert_eq!(browser.read_text("#diagnosis"), format!("The study is finished at version {}.", version + 1));
}

#[test]
fn open_dashboard_drops_the_metrics_that_a_restore_discards() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    sign_in(&browser, &cluster);
    let backup_path = cluster.get_path("backup");
    cluster.run_admin_command(&format!("backup create {}", backup_path.display()));
    for loss in 2..8 {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        report_loss(&browser, &cluster, 0, 100, f64::from(loss));
    }
    browser.wait_for_text("#quality-version", "mean 7");
    replace_disks(&cluster, "old");
    cluster.run_admin_command(&format!("backup restore {}", backup_path.display()));
    cluster.run_admin_command("backup confirm");
    cluster.wait_until_ready();
    report_loss(&browser, &cluster, 0, 100, 1.0);
    browser.wait_for_text("#quality-version", "mean 1");
    wait_until("the plot to have only the restored version", || {
        browser.run_script("return document.querySelectorAll('#quality-plot circle').length", vec![]) == 1
    });
}
