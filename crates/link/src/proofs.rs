//! The proof that a node has planned a backup's cut.

use tidegate_base::Notary;

use crate::NodeKeys;

impl Notary for NodeKeys {
    fn prove(&self, cut: u32) -> u64 {
        self.secrets.first().map_or(0, |secret| secret.prove_cut(cut))
    }

    fn accepts(&self, cut: u32, proof: u64) -> bool {
        self.secrets.iter().any(|secret| secret.prove_cut(cut) == proof)
    }

    fn rotated_out(&self) -> Vec<u64> {
        self.rotated_out.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_proof_of_a_cut_outlasts_a_rotation_and_fits_no_other_cut_or_cluster() {
        let keys = NodeKeys::generate();
        let rotated = NodeKeys { secrets: vec![keys.secrets[0].successor()], ..keys.clone() };
        assert!(rotated.accepts(7, keys.prove(7)));
        assert!(!keys.accepts(8, keys.prove(7)) && !NodeKeys::generate().accepts(7, keys.prove(7)));
    }
}
