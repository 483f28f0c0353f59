//! Changes how providers in other processes behave, for a while.

use std::net::SocketAddr;

use anyhow::Result;

use super::Behaviour;
use crate::clock::SECOND;
use crate::http;

/// The providers go back to what they did before when this is dropped.
#[derive(Default)]
pub struct Changed(Vec<(SocketAddr, Behaviour)>);

impl Changed {
    pub fn by(change: fn(Behaviour) -> Behaviour, providers: &[SocketAddr]) -> Result<Changed> {
        let mut changed = Changed::default();
        for &provider in providers {
            let before = serde_json::from_slice(&http::call(provider, "GET", "/behaviour", "", 10 * SECOND)?)?;
            changed.0.push((provider, before));
            set(provider, change(before))?;
        }
        Ok(changed)
    }
}

impl Drop for Changed {
    fn drop(&mut self) {
        for &(provider, before) in &self.0 {
            if let Err(error) = set(provider, before) {
                eprintln!("the provider still misbehaves: {error}");
            }
        }
    }
}

fn set(provider: SocketAddr, behaviour: Behaviour) -> Result<()> {
    http::call(provider, "PUT", "/behaviour", &serde_json::to_string(&behaviour)?, 10 * SECOND).map(drop)
}
