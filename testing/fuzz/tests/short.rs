//! A few cases of every target.

use sennit_fuzz::{Samples, Tally, targets};

#[test]
#[ignore = "long; .ci/run runs it"]
fn no_hostile_input_causes_a_panic_or_a_large_allocation() {
    let samples = Samples::gather();
    for target in targets() {
        let mut tally = Tally::default();
        for seed in 0..3 {
            println!("--target {} --seed {seed} --inputs 1", target.name);
            tally.add(target.run(&samples, seed));
        }
        assert!(
            tally.accepted * 50 > tally.inputs,
            "few inputs get past {}'s checks: {tally:?}",
            target.name
        );
    }
}
