//! Every use of a long-lived key. Each purpose has its own label, and no label begins another.

use ring::{
    aead, hkdf, hmac,
    rand::{SecureRandom, SystemRandom},
};

pub(crate) const MAC_BYTES: usize = 32;
const FAMILY_BYTES: usize = 8;
/// Begins each family that release 0.7.0 or a later one has made.
const FAMILY_TAG: [u8; 3] = *b"tg7";
pub(crate) type Mac = [u8; MAC_BYTES];

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the system gives random numbers");
    bytes
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    NodeKey = 1,
    ClientKey,
    Hello,
    Reply,
    FromInitiator,
    FromResponder,
    Family,
    Cut,
    Exchange,
    Ticket,
    Resumption,
    PageToken,
}

impl Purpose {
    fn label(self) -> [u8; 9] {
        let mut label = *b"tidegate?";
        label[8] = self as u8;
        label
    }
}

/// 256 bits, of which at least 192 are uniformly random.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Key(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Key {
    pub(crate) fn generate() -> Self {
        Self(random())
    }

    /// The first of a new family.
    pub(crate) fn generate_tagged() -> Self {
        let mut key = Self::generate();
        key.0[..FAMILY_TAG.len()].copy_from_slice(&FAMILY_TAG);
        key
    }

    pub(crate) fn is_tagged(&self) -> bool {
        self.0.starts_with(&FAMILY_TAG)
    }

    /// A new key of the same family. It keeps [`FAMILY_BYTES`] of this one, and the other 192 bits are random.
    pub(crate) fn successor(&self) -> Self {
        let mut next = Self::generate();
        next.0[..FAMILY_BYTES].copy_from_slice(&self.0[..FAMILY_BYTES]);
        next
    }

    /// The same for all its successors.
    pub(crate) fn family(&self, purpose: Purpose, context: &[u8]) -> u64 {
        let mut kept = Self([0; 32]);
        kept.0[..FAMILY_BYTES].copy_from_slice(&self.0[..FAMILY_BYTES]);
        u64::from_le_bytes(*kept.derive(purpose, context).0.first_chunk().expect("a key is longer"))
    }

    pub(crate) fn derive(&self, purpose: Purpose, context: &[u8]) -> Self {
        let mut key = [0; 32];
        hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &self.0)
            .expand(&[&purpose.label(), context], hkdf::HKDF_SHA256)
            .and_then(|material| material.fill(&mut key))
            .expect("HKDF-SHA256 gives 32 bytes");
        Self(key)
    }

    pub(crate) fn cipher(&self) -> aead::LessSafeKey {
        aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_256_GCM, &self.0).expect("a 256-bit key"))
    }

    pub(crate) fn sign(&self, purpose: Purpose, parts: &[&[u8]]) -> Mac {
        let (key, message) = self.signed(purpose, parts);
        hmac::sign(&key, &message).as_ref().try_into().expect("HMAC-SHA256 gives 32 bytes")
    }

    pub(crate) fn verifies(&self, purpose: Purpose, parts: &[&[u8]], mac: &Mac) -> bool {
        let (key, message) = self.signed(purpose, parts);
        hmac::verify(&key, &message, mac).is_ok()
    }

    fn signed(&self, purpose: Purpose, parts: &[&[u8]]) -> (hmac::Key, Vec<u8>) {
        (hmac::Key::new(hmac::HMAC_SHA256, &self.0), [&purpose.label()[..], &parts.concat()].concat())
    }
}

pub(crate) struct SessionKeys {
    pub(crate) sealing: Key,
    pub(crate) opening: Key,
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("<key>")
    }
}
