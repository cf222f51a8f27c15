//! One machine's part of the sites, or of the stripes to verify.

use std::str::FromStr;

/// Contains the indexes that equal `index` modulo `count`. Written `index/count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: usize,
    count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn contains(self, index: usize) -> bool {
        index % self.count == self.index
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        parse().filter(|share| share.index < share.count).ok_or("expected INDEX/COUNT with INDEX below COUNT, like 0/4")
    }
}
