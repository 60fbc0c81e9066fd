//! Changes to the protocol's tuning, from the command line.

use anyhow::Context;
use serde_json::Value;
use vesna_proto::Tuning;

/// Returns the default tuning with each `FIELD=VALUE` of `settings` applied.
///
/// `VALUE` is JSON or a bare string, and a dot in `FIELD` selects a nested field.
pub fn parse_tuning(settings: &[String]) -> anyhow::Result<Tuning> {
    let mut tuning = serde_json::to_value(Tuning::default())?;
    for setting in settings {
        let (field, text) =
            setting.split_once('=').with_context(|| format!("`{setting}` is not FIELD=VALUE"))?;
        let value = (tuning.pointer_mut(&format!("/{}", field.replace('.', "/"))))
            .with_context(|| format!("no tuning field is named `{field}`"))?;
        *value = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
        serde_json::from_value::<Tuning>(tuning.clone())
            .with_context(|| format!("`{text}` is not a value of `{field}`"))?;
    }
    Ok(serde_json::from_value(tuning)?)
}
