//! Client keys that may be from before a grant recorded all of its rights.
//!
//! Before release 0.4.0 a grant named no kinds, so a stop button could also resume. Before 0.5.0 it held endpoints by
//! number, which an edit of the cluster file can give to other machines. A client refuses the file of such a key. But
//! its holder can add the missing line, and the key is then the very one that 0.7.0 would issue for those rights on
//! purpose. So a node withholds those two rights from every key that an early release could have issued. It refuses
//! nothing else, since a stop must still get through.

use tidegate_base::{Grant, Kinds, Priority};

use crate::{Secret, keys::KeyClaim};

/// Whether this is all that a stop button's grant said before 0.4.0. A later part shows a later release.
pub(crate) fn may_resume_by_default(grant: &Grant) -> bool {
    grant.priority == Priority::Safety
        && grant.kinds == Kinds::All
        && grant.targets.as_ref().is_none_or(|targets| !targets.is_empty())
        && !(grant.operator || grant.reads)
        && grant.endpoint_names.is_empty()
}

/// Whether it holds its endpoints as grants did before 0.5.0.
pub(crate) fn has_only_endpoint_numbers(grant: &Grant) -> bool {
    grant.endpoints.as_ref().is_some_and(|numbers| !numbers.is_empty()) && grant.endpoint_names.is_empty()
}

/// What a node allows a key of this secret, if that is less than the key claims.
pub(crate) fn narrowed(claim: &KeyClaim, secret: &Secret) -> Option<Grant> {
    // No early release has seen a secret that 0.7.0 or a later one made for a new cluster.
    if claim.is_explicit || !secret.predates_tokens() {
        return None;
    }
    let mut grant = claim.grant.clone();
    if may_resume_by_default(&grant) {
        grant.kinds = Kinds::AllBut(vec!["resume".into()]);
    }
    if has_only_endpoint_numbers(&grant) {
        grant.endpoints = Some(Vec::new());
    }
    Some(grant).filter(|grant| *grant != claim.grant)
}

/// The command that issues a key with the rights that this one surely has. Only an operator knows which endpoints its
/// numbers were meant for.
pub(crate) fn reissue_command(KeyClaim { name, grant, .. }: &KeyClaim) -> String {
    let priority = format!("{:?}", grant.priority).to_lowercase();
    let mut words = vec![format!("tidegate key issue {name} --priority {priority}")];
    match &grant.targets {
        Some(targets) => words.extend(targets.iter().map(|target| format!("--target {target}"))),
        None => words.push("--any-target".into()),
    }
    if let Kinds::Only(kinds) = &grant.kinds {
        words.extend(kinds.iter().map(|kind| format!("--kind {kind}")));
    }
    words.extend(grant.endpoints.iter().flatten().map(|_| "--endpoint ENDPOINT".into()));
    words.extend(grant.reads.then(|| "--read".into()));
    words.extend(grant.operator.then(|| "--operator".into()));
    words.push(format!("--out {name}.new.key"));
    words.join(" ")
}

#[cfg(test)]
mod tests {
    use tidegate_base::EndpointId;

    use super::*;

    #[test]
    fn endpoints_by_number_count_only_in_a_key_that_no_early_release_can_have_issued() {
        let older: Secret = toml::Value::from("5e".repeat(32)).try_into().unwrap();
        let grant = Grant { endpoints: Some(vec![EndpointId(4)]), ..Grant::everything() };
        let claim = |is_explicit| KeyClaim { name: "horn".into(), grant: grant.clone(), is_explicit };
        let without = Grant { endpoints: Some(Vec::new()), ..grant.clone() };
        assert_eq!(narrowed(&claim(false), &older), Some(without));
        assert_eq!(narrowed(&claim(true), &older), None);
        assert_eq!(narrowed(&claim(false), &Secret::generate()), None);
    }
}
