//! A self-contained HTML page. Callers give only plain text, and every method escapes it.

const HEAD: &str = r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.5 system-ui, sans-serif; color: #1c2430; max-width: 62rem; margin: 2rem auto; padding: 0 1rem }
h1 { font-size: 1.6rem; margin-bottom: 0.3rem }
h2 { font-size: 1.15rem; margin: 2rem 0 0.5rem; border-bottom: 2px solid #d5dbe3; break-after: avoid }
table { border-collapse: collapse; width: 100%; font-size: 0.9rem; font-variant-numeric: tabular-nums }
th, td { text-align: left; vertical-align: top; padding: 0.25rem 0.8rem 0.25rem 0; border-bottom: 1px solid #e4e8ee }
td { white-space: nowrap }
td.long { white-space: normal; overflow-wrap: anywhere }
tr { break-inside: avoid }
.passed, .warning { padding: 0.5rem 0.8rem; margin: 0.5rem 0; border-left: 4px solid }
.passed { background: #edf7ef; border-color: #2c7a43 }
.warning { background: #fdf0ec; border-color: #b3381c }
</style>
"#;

/// Only a longer cell is wrapped.
const MAX_UNBROKEN_LENGTH: usize = 24;

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

pub struct Page(String);

impl Page {
    pub fn new(title: &str) -> Self {
        let mut page = Self(HEAD.into());
        page.add_element("title", "", title);
        page.add_element("h1", "", title);
        page
    }

    fn add_element(&mut self, tag: &'static str, attributes: &'static str, text: &str) {
        self.0 += &format!("<{tag}{attributes}>{}</{tag}>\n", escape_text(text));
    }

    pub fn add_heading(&mut self, text: &str) {
        self.add_element("h2", "", text);
    }

    pub fn add_paragraph(&mut self, text: &str) {
        self.add_element("p", "", text);
    }

    pub fn add_finding(&mut self, is_warning: bool, text: &str) {
        self.add_element("p", if is_warning { r#" class="warning""# } else { r#" class="passed""# }, text);
    }

    pub fn add_list(&mut self, items: &[&str]) {
        self.0 += "<ul>\n";
        items.iter().for_each(|item| self.add_element("li", "", item));
        self.0 += "</ul>\n";
    }

    /// Shows `empty_text` instead of a table without rows.
    pub fn add_table<const N: usize>(
        &mut self,
        header: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
        empty_text: &str,
    ) {
        let mut rows = rows.into_iter().peekable();
        if rows.peek().is_none() {
            return self.add_paragraph(empty_text);
        }
        self.0 += "<table><thead><tr>";
        header.iter().for_each(|title| self.add_element("th", "", title));
        self.0 += "</thead>\n";
        for row in rows {
            self.0 += "<tr>";
            for cell in row {
                let is_long = cell.len() > MAX_UNBROKEN_LENGTH;
                self.add_element("td", if is_long { r#" class="long""# } else { "" }, &cell);
            }
        }
        self.0 += "</table>\n";
    }

    pub fn into_text(self) -> String {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_becomes_markup() {
        let text = "</title><script>&amp;";
        let mut page = Page::new(text);
        page.add_heading(text);
        page.add_paragraph(text);
        page.add_finding(true, text);
        page.add_list(&[text]);
        page.add_table([text], [[text.to_owned()]], "");
        page.add_table([""], [], text);
        let html = page.into_text();
        assert!(!html.contains("<script"));
        assert_eq!(html.matches("&lt;/title&gt;&lt;script&gt;&amp;amp;").count(), 9);
    }
}
