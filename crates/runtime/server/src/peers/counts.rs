//! What the transport has done since the start.

#[derive(Default)]
pub struct Counts {
    pub packets_sent: u64,
    /// Each is about one packet of the network, and carries any number of ours.
    pub writes: u64,
    pub bytes_sent: u64,
    pub packets_dropped: u64,
    pub packets_forwarded: u64,
    pub packets_direct_fallback: u64,
    pub probes_sent: u64,
    pub dials: u64,
    pub links_opened: u64,
    pub links_refused: u64,
}

impl Counts {
    pub fn named(&self) -> [(&'static str, u64); 10] {
        [
            ("peer_packets_sent", self.packets_sent),
            ("peer_writes", self.writes),
            ("peer_bytes_sent", self.bytes_sent),
            ("peer_packets_dropped", self.packets_dropped),
            ("peer_packets_forwarded", self.packets_forwarded),
            ("peer_packets_direct_fallback", self.packets_direct_fallback),
            ("peer_probes_sent", self.probes_sent),
            ("peer_dials", self.dials),
            ("peer_links_opened", self.links_opened),
            ("peer_links_refused", self.links_refused),
        ]
    }
}
