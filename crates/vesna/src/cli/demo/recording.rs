//! Synthesizes the demo's recording, so that the binary carries no audio.

use std::f32::consts::TAU;
use std::path::Path;

use hound::{SampleFormat, WavSpec, WavWriter};

const SAMPLE_RATE_HZ: u32 = 44_100;
const BEAT_DURATION_S: f32 = 0.3;
const REPEAT_COUNT: usize = 2;

/// The opening of Vivaldi's "Spring", as MIDI note numbers and lengths in beats.
#[rustfmt::skip]
const MELODY: [(u8, f32); 31] = [
    (76, 1.0),
    (80, 1.0), (80, 1.0), (80, 1.0), (78, 0.5), (76, 0.5), (83, 3.0), (83, 0.5), (81, 0.5),
    (80, 1.0), (80, 1.0), (80, 1.0), (78, 0.5), (76, 0.5), (83, 3.0), (83, 0.5), (81, 0.5),
    (80, 1.0), (81, 0.5), (83, 0.5), (81, 1.0), (80, 1.0), (78, 1.0), (75, 1.0), (71, 1.0),
    (76, 1.0), (80, 1.0), (78, 1.0), (75, 1.0), (78, 1.0), (76, 4.0),
];

/// Writes about 20 seconds of music to `path`, as a mono WAV file.
pub(super) fn write_recording(path: &Path) -> hound::Result<()> {
    let spec = WavSpec {
        channels: 1,
        sample_rate: SAMPLE_RATE_HZ,
        bits_per_sample: 16,
        sample_format: SampleFormat::Int,
    };
    let mut writer = WavWriter::create(path, spec)?;
    for (note, beat_count) in MELODY.repeat(REPEAT_COUNT) {
        let frequency_hz = 440.0 * ((f32::from(note) - 69.0) / 12.0).exp2();
        let duration_s = beat_count * BEAT_DURATION_S;
        for index in 0..(duration_s * SAMPLE_RATE_HZ as f32) as u32 {
            let time_s = index as f32 / SAMPLE_RATE_HZ as f32;
            let sample = synthesize_sample(frequency_hz, time_s, duration_s);
            writer.write_sample((sample * f32::from(i16::MAX)) as i16)?;
        }
    }
    writer.finalize()
}

/// Returns one sample of a plucked note, in `-1..1`. Ramps of 10 ms at both ends prevent clicks.
fn synthesize_sample(frequency_hz: f32, time_s: f32, duration_s: f32) -> f32 {
    let phase = TAU * frequency_hz * time_s;
    let ramp = (time_s.min(duration_s - time_s) / 0.01).min(1.0);
    ramp * (-3.0 * time_s).exp() * (0.3 * phase.sin() + 0.08 * (2.0 * phase).sin())
}
