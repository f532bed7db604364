//! The protocol `Noise_NNpsk0_25519_AESGCM_SHA256`, as `snow` runs it on the primitives of `ring`.
//!
//! ```text
//! -> psk, e
//! <- e, ee
//! ```

use std::sync::Mutex;

use ring::{
    agreement::{EphemeralPrivateKey, UnparsedPublicKey, X25519, agree_ephemeral},
    rand::SystemRandom,
};
use snow::{
    Builder, Error, HandshakeState,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, RingResolver},
    types::{Cipher, Dh, Hash, Random},
};

use crate::{
    crypto::{Key, Purpose, SessionKeys},
    datagram::Dropped,
};

const PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const PUBLIC_BYTES: usize = 32;

/// A public key, and the tag of an empty payload.
pub(crate) type Message = [u8; PUBLIC_BYTES + 16];

/// One end of one run of the protocol.
pub(crate) struct Noise(Box<HandshakeState>);

impl Noise {
    /// Begins a run under a long-lived key, and gives its first message.
    pub(crate) fn ask(key: &Key, prologue: &[u8]) -> (Self, Message) {
        let mut noise = Self::new(key, prologue, |builder| builder.build_initiator());
        let question = noise.write().expect("the first message depends on nothing that a peer has sent");
        (noise, question)
    }

    /// Fails before any work on the curve if the question is not from that key and prologue.
    pub(crate) fn answer(key: &Key, prologue: &[u8], question: &Message) -> Result<(Self, Message), Dropped> {
        let mut noise = Self::new(key, prologue, |builder| builder.build_responder());
        noise.read(question)?;
        noise.write().map(|answer| (noise, answer))
    }

    fn new(key: &Key, prologue: &[u8], build: fn(Builder) -> Result<HandshakeState, Error>) -> Self {
        let shared = key.derive(Purpose::Exchange, &[]);
        let state = PROTOCOL.parse().and_then(|protocol| {
            build(Builder::with_resolver(protocol, Box::new(Resolver)).prologue(prologue)?.psk(0, &shared.0)?)
        });
        Self(Box::new(state.expect("snow knows the protocol, which needs no other key")))
    }

    pub(crate) fn read(&mut self, message: &Message) -> Result<(), Dropped> {
        self.0.read_message(message, &mut []).map(drop).map_err(|_| Dropped::Unauthentic)
    }

    /// Fails if the peer's public key is of low order.
    fn write(&mut self) -> Result<Message, Dropped> {
        let mut message = [0; size_of::<Message>()];
        self.0.write_message(&[], &mut message).map(|_| message).map_err(|_| Dropped::Malformed)
    }

    pub(crate) fn is_initiator(&self) -> bool {
        self.0.is_initiator()
    }

    /// Of all that was said, and the same at both ends.
    pub(crate) fn hash(&self) -> [u8; 32] {
        self.0.get_handshake_hash().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// They go to a [`Session`](crate::session::Session), since snow's transport has no room for a salt in its nonces,
    /// authenticates no header, and copies each datagram.
    pub(crate) fn keys(&mut self) -> SessionKeys {
        assert!(self.0.is_handshake_finished(), "the keys depend on both messages");
        let (first, second) = self.0.dangerously_get_raw_split();
        let (sealing, opening) = if self.is_initiator() { (first, second) } else { (second, first) };
        SessionKeys { sealing: Key(sealing), opening: Key(opening) }
    }
}

/// Snow's own resolver for `ring`, and the curve that it leaves out.
struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyPair::default()))
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

/// The private keys of `ring` serve once and cannot be loaded. That suits a pattern with no static keys.
#[derive(Default)]
struct KeyPair {
    private: Mutex<Option<EphemeralPrivateKey>>,
    public: [u8; PUBLIC_BYTES],
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        PUBLIC_BYTES
    }

    fn priv_len(&self) -> usize {
        PUBLIC_BYTES
    }

    fn privkey(&self) -> &[u8] {
        unreachable!("the pattern has no static key")
    }

    fn set(&mut self, _: &[u8]) {
        unreachable!("the pattern has no static key")
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), Error> {
        let private = EphemeralPrivateKey::generate(&X25519, &SystemRandom::new()).map_err(|_| Error::Rng)?;
        self.public.copy_from_slice(private.compute_public_key().map_err(|_| Error::Dh)?.as_ref());
        self.private = Mutex::new(Some(private));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn dh(&self, public: &[u8], shared: &mut [u8]) -> Result<(), Error> {
        let private = self.private.lock().ok().and_then(|mut it| it.take()).ok_or(Error::Dh)?;
        let public = UnparsedPublicKey::new(&X25519, &public[..PUBLIC_BYTES]);
        agree_ephemeral(private, &public, |secret| shared[..secret.len()].copy_from_slice(secret))
            .map_err(|_| Error::Dh)
    }
}
