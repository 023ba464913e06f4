//! Prototype switches and traces.
use std::{collections::BTreeMap, sync::{Mutex, OnceLock}, time::{Duration, Instant}};
#[macro_export]
macro_rules! knob { ($n:literal) => {{ static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var($n).ok().and_then(|v| v.parse().ok()).unwrap_or(0)) }} }
pub static SINK: OnceLock<Box<dyn Fn(&mut Vec<crate::LinkEvent>) + Send + Sync>> = OnceLock::new();
type T = Mutex<BTreeMap<&'static str, (Vec<u32>, u64, u64)>>;
static ALL: Mutex<Vec<&'static T>> = Mutex::new(Vec::new());
thread_local!(static MINE: &'static T = { let t: &'static T = Box::leak(Box::default()); ALL.lock().unwrap().push(t); t });
pub fn age() -> Duration { static S: OnceLock<Instant> = OnceLock::new(); S.get_or_init(Instant::now).elapsed() }
pub fn trace(name: &'static str, d: Duration, weight: usize) {
    if weight == 0 || age() < Duration::from_millis(1300) { return }
    MINE.with(|t| { let mut t = t.lock().unwrap(); let e = t.entry(name).or_insert_with(|| (vec![0; 4000], 0, 0));
        e.0[(d.as_micros() as usize / 5).min(3999)] += weight as u32; e.1 += 1; e.2 += weight as u64; })
}
pub fn dump() {
    for t in ALL.lock().unwrap().iter() { for (n, (h, c, w)) in t.lock().unwrap().iter() {
        let p = |q: u64| { let mut s = 0; 5 * h.iter().position(|x| { s += u64::from(*x); s * 100 >= w * q }).unwrap() };
        eprintln!("TRACE {n}={}/{}#{c}", p(50), p(99));
    } }
}
