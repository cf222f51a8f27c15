//! The section that `moefed.torch.upcycle` adds to config.json, which says what sites train besides the MoE layers.

use serde_json::Value;

use crate::error::{CheckpointError, Result};
use crate::presets::RuleRole;
use crate::reader::Checkpoint;
use crate::rules::{Rule, RuleSpec};

impl Checkpoint {
    /// Returns a rule for each of the section's `shared_modules`, or `None` if the model is not upcycled.
    pub(crate) fn compile_upcycling_rules(&self) -> Result<Option<Vec<Rule>>> {
        let Some(modules) = self.config["moefed_upcycling"]["shared_modules"].as_array() else { return Ok(None) };
        let compile_rule = |module: &Value| {
            let spec = module.as_str().map(|path| RuleSpec { pattern: format!("{path}.*"), role: RuleRole::Shared });
            spec.and_then(|spec| Rule::try_from(spec).ok()).filter(|rule| self.has_match(rule)).ok_or_else(|| {
                let message = "is in moefed_upcycling.shared_modules of config.json, but no tensor's name begins so";
                CheckpointError::invalid_tensor(&module.to_string(), message)
            })
        };
        modules.iter().map(compile_rule).collect::<Result<_>>().map(Some)
    }
}
