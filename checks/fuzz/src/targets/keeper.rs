//! A message to a keeper of passwords, sealed or not.

pub fn run(input: &[u8]) {
    candor_auth::keepers::fuzz(input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let guess = [5; 17];
    vec![
        [&[9; 32][..], &[1, 17], &guess].concat(),
        [&[0][..], &guess, &[1]].concat(),
        [&[1, 2][..], &guess, &guess].concat(),
        [&[2][..], &guess].concat(),
    ]
}
