//! What the dashboard concludes from its data: trends, and the causes that it names.

use serde_json::json;

use crate::dashboard::{open_dashboard, report_loss, send_report, sign_in};
use crate::support::{Browser, TestCluster};

fn start_dashboard() -> (TestCluster, Browser) {
    let cluster = TestCluster::start_with(|options| options.node_count = 3);
    let browser = open_dashboard(&cluster);
    sign_in(&browser, &cluster);
    browser.wait_for_text("#progress", "0 of 8 sites counted");
    (cluster, browser)
}

/// Renders the page's own state after the statements of `change`, and returns the text of the element `id`.
/// All imports come first, because the page's timers render again during any `await`.
fn render_changed_state(browser: &Browser, change: &str, id: &str) -> String {
    let script = format!(
        "const {{ sources }} = await import('./dashboard/sources.js');
        const {{ renderOverview }} = await import('./dashboard/overview.js');
        const {{ renderDiagnosis }} = await import('./dashboard/diagnosis.js');
        const {{ renderDeltaPlot }} = await import('./dashboard/delta-plot.js');
        const {{ renderSites }} = await import('./dashboard/sites.js');
        const [status, openRound] = structuredClone([sources.status.value, sources.openRound.value]);
        {change};
        const state = {{ status, openRound, shownRound: openRound, recentRounds: [], failures: {{}}, selection: {{ round: null }} }};
        state.statusTimeMs = performance.now();
        for (const render of [renderOverview, renderDiagnosis, renderDeltaPlot, renderSites]) render(state);
        return document.getElementById('{id}').innerText.replace(/\\s+/g, ' ');"
    );
    browser.run_script(&script, vec![]).as_str().unwrap().to_owned()
}

#[test]
fn privacy_noise_is_no_trend_but_a_real_decline_is() {
    const LIST_ALARMS: &str = "
        const { judgeMetric } = await import('./dashboard/trends.js');
        let seed = 1;
        const drawUniform = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
        const drawNoise = () => 0.3 * Math.sqrt(-2 * Math.log(drawUniform())) * Math.cos(2 * Math.PI * drawUniform());
        const createReport = (loss) => ({ loss: { value: loss + drawNoise(), record_count: 100, ...arguments[0] } });
        const versions = Array.from({ length: 40 }, (_, version) => ({ version, means: { loss: {} }, sites: {
            flat: createReport(1), improving: createReport(1 - version / 200), rising: createReport(1 + version / 10),
        } }));
        return [...new Set(versions.flatMap(({ version }) => {
            const { isWorseEverywhere, worseningSites } = judgeMetric({ evaluations: { versions } }, 'loss', version);
            return isWorseEverywhere ? ['everywhere'] : [...worseningSites];
        }))];";
    let (_cluster, browser) = start_dashboard();
    for declaration in [json!({"deviation": 0.3}), json!({})] {
        assert_eq!(browser.run_script(LIST_ALARMS, vec![declaration]), json!(["rising"]));
    }
}

#[test]
fn mean_is_marked_where_a_large_site_leaves_or_returns_but_not_a_typical_small_one() {
    const LIST_SHIFTED_VERSIONS: &str = "
        const { listMeans, listReports } = await import('./dashboard/reports.js');
        const versions = Array.from({ length: 22 }, (_, version) => {
            const createReport = (loss, count) => ({ loss: { value: loss / (version + 1), record_count: count } });
            return { version, means: {}, sites: {
                present: createReport(1, 1000),
                ...(version < 12 || version > 19 ? { large: createReport(3, 1000) } : {}),
                ...(version < 2 ? { small: createReport(2, 50) } : {}),
            } };
        });
        const means = listMeans(listReports({ versions }, 'loss'), { versions }, 'loss');
        return means.filter((mean) => mean.isShifted).map((mean) => mean.version);";
    let (_cluster, browser) = start_dashboard();
    assert_eq!(browser.run_script(LIST_SHIFTED_VERSIONS, vec![]), json!([12, 20]));
}

const LONG_NAME: &str = "university_hospital_of_north_meridale_department_of_radiology_01";

/// Publishes versions 1 to 24, in which each metric has one finding. Site 7 has the long name, and joins at version 12.
fn report_study(cluster: &mut TestCluster, browser: &Browser) {
    cluster.run_admin_command(&format!("account add {LONG_NAME} --privacy consortium"));
    for version in 1..=24 {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        for index in 0..if version < 12 { 7 } else { 8 } {
            let noise = 0.03 * f64::from((version * 7 + index * 3) % 5 - 2);
            let falling = 0.5 + 5.05 * 0.6f64.powi(version - 1);
            let late_version_count = f64::from((version - 13).max(0));
            let metrics = json!({
                "private_loss": falling + noise + if index == 1 { 0.1 * late_version_count } else { 0.0 },
                "auroc": 0.92 - 0.21 * late_version_count / 11.0 + noise / 5.0,
                "loss": falling + noise + if index == 7 { 2.0 } else { 0.0 },
                "accuracy": 0.9 - if index == 2 { 0.06 * late_version_count } else { 0.0 },
                "kappa": if version < 20 { 0.8 } else { 0.1 },
                "rmse": if (index, version) == (7, 24) { 1.234e20 } else { 2.0 },
            });
            let (record_count, deviations) = (if index == 7 { 5000 } else { 200 }, json!({"private_loss": 0.05}));
            let report =
                json!({"version": version, "record_count": record_count, "metrics": metrics, "deviations": deviations});
            let name = if index == 7 { LONG_NAME.into() } else { format!("site-00{index}") };
            send_report(browser, &cluster.get_path(&format!("sites/{name}.toml")), &report);
        }
    }
    cluster.submit_accepted(LONG_NAME, &[(1, 10)]);
}

#[test]
fn every_metric_is_judged_and_plotted_and_tables_fit_a_desktop_and_a_phone() {
    const READ_LINE: &str = "
        const link = [...document.querySelectorAll('#quality-plot a')].find((link) => link.textContent === arguments[0]);
        return [...link.querySelector('polyline').points].map((point) => point.y);";
    const LIST_OVERFLOWS: &str = "
        return [document.documentElement, ...document.querySelectorAll('.scroll')]
            .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id);";
    let (mut cluster, browser) = start_dashboard();
    report_study(&mut cluster, &browser);
    browser.wait_for_text("#diagnosis", &format!("1 site getting worse in rmse: {LONG_NAME}."));
    let banner = browser.read_text("#diagnosis");
    for expected_text in [
        "1 site getting worse in private_loss: site-001.",
        "The model is worse everywhere: auroc",
        "1 site getting worse in accuracy: site-002.",
        "The metric kappa is not watched until you give its direction",
    ] {
        assert!(banner.contains(expected_text), "{banner}");
    }
    assert_eq!(banner.matches("worse").count(), 4 + banner.matches("worsened").count(), "{banner}");
    browser.click_element("#diagnosis [data-sign='1']");
    browser.wait_for_text("#diagnosis", "The model is worse everywhere: kappa");

    let list_shifts =
        "return [...document.querySelectorAll('circle.shifted')].map((point) => point.parentNode.textContent)";
    assert_eq!(browser.run_script(list_shifts, vec![]), json!(["Version 12: 2.036, 8 sites (1 more)"]));
    browser.click_element("#metric-accuracy");
    browser.wait_for_text("#quality-table", "accuracy");
    let heights: Vec<f64> = serde_json::from_value(browser.run_script(READ_LINE, vec!["site-002".into()])).unwrap();
    assert!(heights[13..].is_sorted_by(|upper, lower| upper < lower), "{heights:?}");

    browser.click_element("#metric-rmse");
    browser.wait_for_text("#quality-table", &format!("{LONG_NAME} 1.234e+20"));
    browser.click_element(&format!("#quality-of-{LONG_NAME}"));
    for width in [1440, 390] {
        browser.resize_window(width, 900);
        browser.wait_for_text("#expert-shares", LONG_NAME);
        assert_eq!(browser.run_script(LIST_OVERFLOWS, vec![]), json!([]), "the width is {width}");
    }

    browser.run_script("location.hash = 'round=2'; location.reload()", vec![]);
    browser.wait_for_text("#overview", "Round 2 Published 1 of 9 sites counted");
    browser.wait_for_text("#history-pages", "Newer");
    browser.wait_for_text("#history tbody tr.selected:first-child", "2");
}

#[test]
fn banner_describes_the_present_and_a_table_its_own_version() {
    let (mut cluster, browser) = start_dashboard();
    for version in 1..=26 {
        cluster.submit_accepted("site-000", &[(1, 10)]);
        cluster.close_round();
        report_loss(&browser, &cluster, 1, 100, if version <= 10 { f64::from(version) } else { 1.0 });
        report_loss(&browser, &cluster, 2, 100, f64::from(version.max(20) - 19));
    }
    browser.wait_for_text("#diagnosis", "1 site getting worse in loss: site-002.");
    browser.wait_for_text("#round-27", "27");
    browser.click_element("#round-15");
    browser.wait_for_text("#quality-version", "version 15,");
    assert!(!browser.read_text("#quality-table").contains("getting worse"));
    browser.click_element("#follow");
    browser.click_element("#older-rounds");
    browser.wait_for_text("#quality-table", "site-001 7 100 getting worse");
    assert!(browser.read_text("#diagnosis").contains("1 site getting worse in loss: site-002."));
    cluster.run_admin_command("account revoke site-002");
    browser.wait_for_text("#progress", "0 of 7 sites counted");
    assert!(!browser.read_text("#diagnosis").contains("getting worse"));
}

#[test]
fn headline_and_notes_name_the_real_state() {
    let (_cluster, browser) = start_dashboard();
    let late_close = "status.load = { round: 3, close_delay_ms: 6000, headroom: 0.25, is_saturated: false,
        upload_bytes: 4e6, capacity_bytes: 5e6 }";
    let blocked_close = "status.closing_round = 1; status.problems = ['The close of the next round is blocked.']";
    let only_refusals = "status.remaining_ms = 0; openRound.sites[0].refusal_reasons = ['outlier']";
    let private_sites = "Object.assign(openRound.sites[0], { largest_delta: 0.1, token_count: 10 })";
    let cases = [
        (late_close, "diagnosis", "Round 3 closed 6.0 s late, because the cluster had delayed submissions."),
        (late_close, "figures", "Last uploads 4 MB Capacity ≥ 5 MB"),
        (blocked_close, "countdown", "Blocked"),
        (only_refusals, "countdown", "Closing"),
        (private_sites, "delta-plot", "Private steps are not compared"),
        ("openRound.sites = []", "site-table", "No site took part"),
    ];
    let texts = cases.map(|(change, id, expected)| (render_changed_state(&browser, change, id), expected));
    assert_eq!(Vec::from_iter(texts.into_iter().filter(|(text, expected)| !text.contains(expected))), []);
    let format_duration = "return (await import('./dashboard/format.js')).formatClock(12001)";
    assert_eq!(browser.run_script(format_duration, vec![]), "00:12");
}
