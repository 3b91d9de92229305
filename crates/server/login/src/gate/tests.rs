use candor_mail::{Account, Change, LocalMail, Operation, Refusal, Reply, Request};
use futures_util::future::join;

use super::*;
use crate::pool::Pool;
use crate::read_record;
use crate::schemes::new_hash;

/// Of "test".
const WEAK: &str = "{CRYPT}aZGJuE6EXrjEE";
const HOME: [u8; 4] = [192, 0, 2, 1];

#[derive(Clone)]
struct Mail(LocalMail);

impl MailService for Mail {
    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        self.0.call(request)
    }
}

impl Visitor<Mail> {
    async fn check(&mut self, account: &Address, password: &[u8]) -> Result<Incarnation, Denial> {
        let claim = Claim::Password {
            account: account.clone(),
            password: password.into(),
            acting_as: None,
        };
        Ok(Login::check(self, claim).await?.1)
    }
}

struct Rig {
    gate: Arc<Gate<Mail>>,
    pool: Arc<Pool>,
}

fn ann() -> Address {
    "ann@example.test".parse().unwrap()
}

impl Rig {
    async fn new(settings: Logins, hash: &str) -> Self {
        let pool = Pool::without_threads(1);
        let gate = Gate::new(
            Mail(LocalMail::new()),
            Passwords::on(pool.clone()),
            Authorities::default(),
            Sessions::default(),
            settings,
        );
        let account = Account {
            password_hash: hash.into(),
            quota_bytes: None,
        };
        let rig = Self { gate, pool };
        rig.change(Change::CreateAccounts(vec![(ann(), account)]))
            .await;
        rig
    }

    async fn change(&self, change: Change) {
        self.gate
            .service
            .ask(&ann(), Operation::Change(change))
            .await
            .unwrap();
    }

    async fn stored(&self) -> (String, Incarnation) {
        let record = read_record(&self.gate.service, &ann()).await.unwrap();
        (record.account.password_hash, record.incarnation)
    }

    fn visitor(&self) -> Visitor<Mail> {
        self.gate.admit(HOME.into()).unwrap()
    }

    /// With whether it took the pool's work.
    async fn check(
        &self,
        visitor: &mut Visitor<Mail>,
        who: &Address,
        password: &str,
    ) -> (Result<Incarnation, Denial>, bool) {
        join(visitor.check(who, password.as_bytes()), async {
            self.pool.do_next()
        })
        .await
    }
}

#[tokio::test(start_paused = true)]
async fn a_weak_hash_is_replaced_without_ending_sessions() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    let (_, before) = rig.stored().await;
    for is_first in [true, false] {
        let outcome = rig.check(&mut rig.visitor(), &ann(), "test").await;
        assert_eq!(outcome, (Ok(before), is_first));
    }
    let (hash, after) = rig.stored().await;
    assert!(hash.starts_with("$argon2id$") && after == before);
}

#[tokio::test(start_paused = true)]
async fn a_password_that_is_changed_during_a_login_stays_changed() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    let meanwhile = async {
        rig.change(Change::SetPassword { hash: "new".into() }).await;
        assert!(rig.pool.do_next());
    };
    let (login, ()) = join(rig.visitor().check(&ann(), b"test"), meanwhile).await;
    let (hash, current) = rig.stored().await;
    assert!(hash == "new" && login.unwrap() != current);
}

#[tokio::test(start_paused = true)]
async fn an_unknown_account_fails_and_is_throttled_just_as_a_known_one_is() {
    for who in [ann(), "nobody@example.test".parse().unwrap()] {
        let (rig, began) = (Rig::new(Logins::default(), WEAK).await, Instant::now());
        for guess in 0..10 {
            let outcome = rig
                .check(&mut rig.visitor(), &who, &guess.to_string())
                .await;
            assert_eq!(outcome, (Err(Denial::Wrong), true));
        }
        let outcome = rig.check(&mut rig.visitor(), &who, "test").await;
        assert_eq!(outcome, (Err(Denial::Throttled), false));
        assert_eq!(began.elapsed(), 11 * FAILURE_TIME);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_wrong_password_costs_no_hash_and_works_once_it_is_the_password() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    for round in 0..20 {
        let outcome = rig.check(&mut rig.visitor(), &ann(), "next").await;
        assert_eq!(outcome, (Err(Denial::Wrong), round == 0));
    }
    let hash = new_hash(b"next").unwrap();
    rig.change(Change::SetPassword { hash }).await;
    rig.check(&mut rig.visitor(), &ann(), "next")
        .await
        .0
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn wrong_passwords_that_take_turns_cost_one_hash_and_one_failure_each() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    for round in 0..20 {
        for password in ["phone", "laptop", "tablet"] {
            let outcome = rig.check(&mut rig.visitor(), &ann(), password).await;
            assert_eq!(outcome, (Err(Denial::Wrong), round == 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_right_password_that_a_full_pool_put_off_is_not_throttled() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    rig.pool.submit(crate::Rank::FIRST, || {});
    for _ in 0..20 {
        let outcome = rig.visitor().check(&ann(), b"test").await;
        assert_eq!(outcome, Err(Denial::Unavailable));
    }
    assert!(rig.pool.do_next());
    let (outcome, _) = rig.check(&mut rig.visitor(), &ann(), "test").await;
    assert_eq!(outcome, Ok(rig.stored().await.1));
}

#[tokio::test(start_paused = true)]
async fn an_old_password_that_a_full_pool_puts_off_counts_once() {
    let rig = Rig::new(Logins::default(), &new_hash(b"test").unwrap()).await;
    let (first, _) = rig.check(&mut rig.visitor(), &ann(), "test").await;
    rig.pool.submit(crate::Rank::FIRST, || {});
    for _ in 0..20 {
        let outcome = rig.visitor().check(&ann(), b"old").await;
        assert_eq!(outcome, Err(Denial::Unavailable));
    }
    assert_eq!(
        rig.visitor().check(&ann(), b"test").await,
        Ok(first.unwrap())
    );
}

#[tokio::test(start_paused = true)]
async fn a_full_pool_gives_no_free_guesses_at_a_remembered_password() {
    let rig = Rig::new(Logins::default(), &new_hash(b"test").unwrap()).await;
    rig.check(&mut rig.visitor(), &ann(), "test")
        .await
        .0
        .unwrap();
    rig.pool.submit(crate::Rank::FIRST, || {});
    for guess in 0..10 {
        let outcome = rig.visitor().check(&ann(), &[b'a' + guess]).await;
        assert_eq!(outcome, Err(Denial::Unavailable));
    }
    assert_eq!(
        rig.visitor().check(&ann(), b"test").await,
        Err(Denial::Throttled)
    );
}

#[tokio::test(start_paused = true)]
async fn only_the_remembered_password_is_recalled() {
    let hash = new_hash(b"test").unwrap();
    let rig = Rig::new(Logins::default(), &hash).await;
    let passwords = &rig.gate.passwords;
    let recalled = async || {
        join(
            passwords.recall(&hash, b"test"),
            passwords.recall(&hash, b"x"),
        )
        .await
    };
    assert_eq!(recalled().await, (false, false));
    passwords
        .vouch_for(std::slice::from_ref(&hash), b"test")
        .await;
    assert_eq!(recalled().await, (true, false));
    // From here on this node remembers it itself.
    rig.visitor().check(&ann(), b"test").await.unwrap();
    assert_eq!(recalled().await, (true, false));
}

#[tokio::test(start_paused = true)]
async fn a_connection_counts_for_its_address_until_login_and_then_for_its_account() {
    let limits = Logins {
        connections_per_address: 1,
        connections_per_account: 1,
        ..Logins::default()
    };
    let rig = Rig::new(limits, WEAK).await;
    let mut first = rig.visitor();
    assert!(rig.gate.admit(HOME.into()).is_none());
    assert!(rig.gate.admit([192, 0, 2, 2].into()).is_some());
    rig.check(&mut first, &ann(), "test").await.0.unwrap();

    let mut second = rig.visitor();
    assert_eq!(
        rig.check(&mut second, &ann(), "wrong").await.0,
        Err(Denial::Wrong)
    );
    assert_eq!(
        rig.check(&mut second, &ann(), "test").await.0,
        Err(Denial::TooManySessions)
    );
    drop(first);
    rig.check(&mut second, &ann(), "test").await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_thief_who_stays_connected_cannot_keep_the_owner_out_after_a_new_password() {
    let limits = Logins {
        connections_per_account: 1,
        ..Logins::default()
    };
    let rig = Rig::new(limits, WEAK).await;
    let mut thief = rig.visitor();
    rig.check(&mut thief, &ann(), "test").await.0.unwrap();
    let hash = new_hash(b"next").unwrap();
    rig.change(Change::SetPassword { hash }).await;
    let (outcome, _) = rig.check(&mut rig.visitor(), &ann(), "next").await;
    assert_eq!(outcome, Ok(rig.stored().await.1));
}

#[tokio::test]
async fn one_site_with_many_addresses_cannot_take_all_of_a_nodes_connections() {
    let rig = Rig::new(Logins::default(), WEAK).await;
    let six = |last: u8| IpAddr::from([0x2001, 0xdb8, 0, last.into(), 0, 0, 0, 1]);
    let four = |last: u8| IpAddr::from([192, 0, 2, last]);
    let sites = [(six as fn(_) -> _, "2001:db8:1::1"), (four, "192.0.3.1")];
    for (address, outsider) in sites {
        let flood = (0..=u8::MAX).cycle().take(30_000).map(address);
        let admitted = Vec::from_iter(flood.filter_map(|it| rig.gate.admit(it)));
        assert_eq!(admitted.len(), 2000);
        assert!(rig.gate.admit(outsider.parse().unwrap()).is_some());
    }
}
