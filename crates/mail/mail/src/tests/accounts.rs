use candor_store::Epoch;

use super::support::*;
use crate::account::graveyard;
use crate::folder::names::MAX_NAMES;
use crate::*;

#[test]
fn an_account_shows_the_same_inbox_before_and_after_it_has_a_tree() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let before = lone.open(ANN, "inbox");
    assert_eq!(lone.folder_names(), [INBOX]);
    assert_eq!(lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 9)), []);
    lone.expunge(ANN, inbox, set(EVERY));
    assert_eq!((lone.tree(ANN), lone.allocated()), (None, 0));

    lone.unix_seconds += 1000;
    lone.must(ANN, create_folder("Sent"));
    assert_eq!(lone.open(ANN, INBOX), before);
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_hundred_thousand_accounts_are_created_once_and_listed_in_order() {
    let mut lone = Lone::new(CACHE_BYTES);
    let names = (0..100_000_u64).map(|n| format!("user{}@example.org", n * 7919 % 100_003));
    let mut names: Vec<_> = names.collect();
    for batch in names.chunks(MAX_NEW_ACCOUNTS) {
        assert_eq!(lone.must(ANN, create_accounts(batch)), Answer::Created(500));
    }
    let again = create_accounts([&names[5], ANN, ANN]);
    assert_eq!(lone.must(ANN, again), Answer::Created(1));
    assert!(is_over_limit(
        lone.change(ANN, create_accounts(&names[..501]))
    ));

    let mut listed: Vec<Address> = Vec::new();
    while let after = listed.last().cloned()
        && let Ok(Answer::Accounts(more)) = lone.ask(BOB, Query::Accounts { after })
        && !more.is_empty()
    {
        listed.extend(more);
    }
    names.push(ANN.into());
    names.sort();
    assert!(listed.iter().map(Address::as_str).eq(&names));
}

#[test]
fn a_password_and_a_quota_can_be_changed() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::SetPassword { hash: "new".into() });
    lone.must(ANN, Change::SetQuota { bytes: Some(5) });
    let hash = "x".repeat(10_000);
    assert!(is_over_limit(
        lone.change(ANN, Change::SetPassword { hash })
    ));
    let account = Account {
        password_hash: "new".into(),
        quota_bytes: Some(5),
    };
    let answer = lone.ask(ANN, Query::Account);
    assert!(matches!(answer, Ok(Answer::Account(found, _)) if found == account));
    assert_eq!(
        lone.ask("no@one", Query::Account),
        Err(Refusal::NoSuchAccount)
    );
}

#[test]
fn a_new_password_ends_logins_and_a_rehash_neither_ends_them_nor_undoes_it() {
    let mail = LocalMail::new();
    let call = |incarnation, operation| {
        let request = Request {
            account: address(ANN),
            incarnation,
            operation,
            watch: None,
        };
        mail.call(request).map(|reply| reply.answer)
    };
    let change = |change| call(None, Operation::Change(change)).unwrap();
    let read = |incarnation| {
        call(incarnation, Operation::Query(Query::Account)).map(|answer| match answer {
            Answer::Account(account, current) => (account.password_hash, current),
            other => panic!("{other:?}"),
        })
    };
    let rehash = |from: &str, to: &str| {
        change(Change::Rehash {
            from: from.into(),
            to: to.into(),
        })
    };
    change(create_accounts([ANN]));
    let (weak, login) = read(None).unwrap();
    rehash(&weak, "strong");
    assert_eq!(read(Some(login)), Ok(("strong".into(), login)));

    change(Change::SetPassword { hash: "new".into() });
    rehash("strong", "late");
    assert_eq!(read(None).unwrap().0, "new");
    assert_eq!(read(Some(login)), Err(Refusal::PasswordChanged));
    let deletion = Operation::Change(Change::DeleteAccount);
    assert_eq!(call(Some(login), deletion), Err(Refusal::PasswordChanged));
}

#[test]
fn spellings_that_differ_in_case_form_sigma_or_punycode_are_one_address() {
    let spellings: [&[&str]; 6] = [
        &[
            "jos\u{e9}@x",
            "jose\u{301}@x",
            "JOSE\u{301}@X",
            "JOS\u{c9}@x",
        ],
        &["νικος.παπας@x", "ΝΙΚΟΣ.ΠΑΠΑΣ@x", "νικοσ.παπασ@x"],
        &["\u{1ec7}@x", "e\u{323}\u{302}@x", "E\u{302}\u{323}@x"],
        &["\u{d55c}@x", "\u{1112}\u{1161}\u{11ab}@x"],
        &[
            "a@bücher.test",
            "A@XN--BCHER-KVA.test",
            "a@BU\u{308}CHER。test",
        ],
        &[
            "a@οδος.test",
            "a@ΟΔΟΣ.TEST",
            "a@xn--pxavbm.test",
            "a@xn--pxavbq.test",
        ],
    ];
    for same in spellings {
        for text in same {
            assert_eq!(address(text).as_str(), same[0], "{text:?}");
        }
    }
}

#[test]
fn addresses_that_may_have_different_owners_stay_apart() {
    for [one, other] in [
        ["jose@x", "josé@x"],
        ["a@straße.test", "a@strasse.test"],
        ["ışık@x", "işik@x"],
        ["xn--bcher-kva@x", "bücher@x"],
        ["a@xn--example-.test", "a@example.test"],
    ] {
        assert_ne!(address(one), address(other));
    }
}

#[test]
fn an_address_reads_back_as_itself_whatever_character_it_holds() {
    for c in ('\0'..'\u{20000}').map(String::from) {
        for text in [format!("σ{c}σ@x"), format!("a@σ{c}.test")] {
            if let Ok(parsed) = text.parse::<Address>() {
                assert_eq!(address(parsed.as_str()), parsed, "{text:?}");
            }
        }
    }
}

#[test]
fn false_capitals_and_control_characters_are_no_part_of_an_address() {
    assert_eq!(address("KÅRE@Example.org"), address("kåre@example.org"));
    for text in [
        "\u{212a}im@x",
        "k\u{212b}re@x",
        "kim@x\0",
        "kim\0@x",
        "kim@x ",
    ] {
        assert_eq!(text.parse::<Address>(), Err(BadAddress), "{text:?}");
    }
}

#[test]
fn a_new_account_never_repeats_a_uid_validity_whatever_the_clock_says() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let mut seen = Vec::new();
    for clock in [lone.unix_seconds, 0, u64::MAX, u64::MAX, 5] {
        lone.must(ANN, create_folder("Sent"));
        let old = [INBOX, "Sent"].map(|name| lone.open(ANN, name));
        lone.must(ANN, Change::DeleteAccount);
        lone.unix_seconds = clock;
        lone.must(ANN, create_accounts([ANN]));
        for opened in old {
            assert_eq!(lone.news(ANN, opened.watch), News::FolderGone);
            seen.push(opened.folder.uid_validity.0);
        }
    }
    assert!(seen.is_sorted_by(|a, b| a < b), "{seen:?}");
}

#[test]
fn folders_get_their_parents_and_only_inbox_has_no_case() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    for name in ["a/b/é", "A", "inBox/x"] {
        lone.must(ANN, create_folder(name));
    }
    for name in ["a/b", "Inbox", "INBOX/x"] {
        let result = lone.change(ANN, create_folder(name));
        assert_eq!(result, Err(Refusal::FolderExists));
    }
    for name in ["", "/", "/a", "a/", "a//b", "a\r\nb"] {
        let result = lone.change(ANN, create_folder(name));
        assert!(matches!(result, Err(Refusal::Invalid(_))), "{name}");
    }
    for name in ["n".repeat(5000), ["n"; 65].join("/")] {
        assert!(is_over_limit(lone.change(ANN, create_folder(&name))));
        assert_eq!(
            lone.ask(ANN, Query::Open { name }),
            Err(Refusal::NoSuchFolder)
        );
    }
    let expected = ["A", INBOX, "INBOX/x", "a", "a/b", "a/b/é"];
    assert_eq!(lone.folder_names(), expected);
}

#[test]
fn a_folder_too_many_is_refused_along_with_its_parents() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    for number in 2..MAX_NAMES {
        lone.must(ANN, create_folder(&number.to_string()));
    }
    assert!(is_over_limit(lone.change(ANN, create_folder("a/b"))));
    lone.must(ANN, create_folder("a"));
    assert_eq!(lone.folder_names().len(), MAX_NAMES as usize);
}

#[test]
fn local_mail_is_shared_between_threads() {
    let mail = LocalMail::new();
    let request = |operation| Request {
        account: address(ANN),
        incarnation: None,
        operation,
        watch: None,
    };
    let (clone, create) = (mail.clone(), Operation::Change(create_accounts([ANN])));
    let created = std::thread::spawn(move || clone.call(request(create)));
    created.join().unwrap().unwrap();
    assert!(mail.call(request(Operation::Query(Query::Usage))).is_ok());
}

#[test]
fn a_new_timeline_raises_every_uid_validity_and_ends_every_session() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Sent"));
    let mut seen = Vec::new();
    let mut look = |lone: &mut Lone| {
        seen.extend([INBOX, "Sent"].map(|name| lone.open(ANN, name).folder.uid_validity.0));
    };
    for _ in 0..2 {
        look(&mut lone);
        let Ok(Answer::Account(_, incarnation)) = lone.ask(ANN, Query::Account) else {
            panic!("no account");
        };
        let epoch = (lone.unix_seconds as u32).max(lone.time().epoch.0);
        lone.lead_in(Epoch(epoch + Epoch::TIMELINE_GAP));
        for operation in [
            Operation::Query(Query::Nothing),
            Operation::Change(create_folder("a")),
        ] {
            let request = Request {
                account: ANN.parse().unwrap(),
                incarnation: Some(incarnation),
                operation,
                watch: None,
            };
            let call = Call {
                id: lone.next_id(),
                request,
            };
            assert_eq!(lone.call(&call), Err(Refusal::NewTimeline));
        }
        let before = lone.open(ANN, INBOX).folder;
        lone.lead();
        assert_eq!(lone.open(ANN, INBOX).folder, before);
    }
    look(&mut lone);
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    lone.must(ANN, create_folder("Sent"));
    look(&mut lone);
    assert!(seen.is_sorted_by(|a, b| a < b), "{seen:?}");
}

/// Ids that are far ahead of the clock: after a loss, or after a migration from such a source.
#[test]
fn a_new_timeline_repeats_no_uid_validity_that_was_ahead_of_it() {
    for is_after_loss in [true, false] {
        let after = |timelines: u32| {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            let now = lone.unix_seconds;
            let bury = |pages: &mut dyn candor_store::WritePages| match is_after_loss {
                true => graveyard::bury_unknown(pages, now),
                false => graveyard::bury(pages, None, FolderId(3_000_000_000), Epoch(0)),
            };
            lone.write(bury).unwrap();
            lone.must(ANN, create_accounts(["older@example.org"]));
            if timelines > 0 {
                lone.lead_in(Epoch(now as u32 + timelines * Epoch::TIMELINE_GAP));
            }
            let validity = |lone: &mut Lone, who| lone.open(who, INBOX).folder.uid_validity.0;
            let again = [(); 3].map(|()| {
                lone.must(ANN, Change::DeleteAccount);
                lone.must(ANN, create_accounts([ANN]));
                validity(&mut lone, ANN)
            });
            (again, validity(&mut lone, "older@example.org"))
        };
        let runs = [0, 1, 2].map(after);
        let again = runs.iter().flat_map(|it| it.0);
        assert!(again.is_sorted_by(|a, b| a < b), "{runs:?}");
        assert!(
            !is_after_loss || runs.is_sorted_by(|a, b| a.1 < b.1),
            "{runs:?}"
        );
    }
}

#[test]
fn a_new_timeline_raises_the_uid_validity_of_an_account_that_is_ahead_of_the_clock() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    (lone.write(|pages| graveyard::bury(pages, None, FolderId(3_000_000_000), Epoch(0)))).unwrap();
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    let before = lone.open(ANN, INBOX).folder.uid_validity.0;
    lone.lead_in(Epoch(lone.unix_seconds as u32 + Epoch::TIMELINE_GAP));
    let after = lone.open(ANN, INBOX).folder.uid_validity.0;
    assert!(after > before, "its UIDVALIDITY fell");
}

#[test]
fn a_new_timeline_raises_the_uid_validity_of_an_account_that_a_fast_clock_added() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let now = std::mem::replace(&mut lone.unix_seconds, 3_000_000_000);
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    let before = lone.open(ANN, INBOX).folder.uid_validity.0;
    lone.lead_in(Epoch(now as u32 + Epoch::TIMELINE_GAP));
    let after = lone.open(ANN, INBOX).folder.uid_validity.0;
    assert!(after > before, "its UIDVALIDITY fell");
}

#[test]
fn a_new_timeline_repeats_no_uid_validity_that_was_just_ahead_of_it() {
    let added = |is_later| {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let epoch = lone.unix_seconds as u32 + Epoch::TIMELINE_GAP;
        let highest = FolderId(epoch + 1000);
        (lone.write(|pages| graveyard::bury(pages, None, highest, Epoch(0)))).unwrap();
        lone.must(ANN, Change::DeleteAccount);
        if is_later {
            lone.lead_in(Epoch(epoch));
        }
        lone.must(ANN, create_accounts([ANN]));
        let validity = lone.open(ANN, INBOX).folder.uid_validity.0;
        assert!(
            !is_later || validity != highest.0 + 1,
            "an earlier release gave that one"
        );
        validity
    };
    assert!(added(false) < added(true), "its UIDVALIDITY came back");
}

#[test]
fn a_timelines_own_deletions_use_up_few_uid_validities() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let epoch = lone.unix_seconds as u32 + Epoch::TIMELINE_GAP;
    lone.lead_in(Epoch(epoch));
    let first = lone.open(ANN, INBOX).folder.uid_validity.0;
    for change in [Change::DeleteAccount, Change::ConfirmAccounts] {
        lone.must(ANN, change);
        lone.must(ANN, create_accounts([ANN]));
        assert!(lone.open(ANN, INBOX).folder.uid_validity.0 < first + 10);
    }
}

/// The highest id is the epoch after `confirm-accounts`, and a little more after a deletion.
#[test]
fn a_new_timeline_raises_the_uid_validity_though_an_earlier_release_began_the_last() {
    for beyond_epoch in [0, 5] {
        let added = |timelines| {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            let epoch = lone.unix_seconds as u32 + Epoch::TIMELINE_GAP;
            let (key, highest) = (graveyard::HIGHEST_FOLDER, FolderId(epoch + beyond_epoch));
            lone.write(|pages| crate::schema::records::put(pages, graveyard::TREE, key, &highest))
                .unwrap();
            (0..timelines).for_each(|it| lone.lead_in(Epoch(epoch + it * Epoch::TIMELINE_GAP)));
            lone.must(ANN, create_accounts(["new@example.org"]));
            let validity = lone.open("new@example.org", INBOX).folder.uid_validity.0;
            assert!(validity > highest.0 + 1, "an earlier timeline may know it");
            validity
        };
        assert!(added(1) < added(2), "its UIDVALIDITY fell");
    }
}

#[test]
fn a_new_timeline_raises_the_uid_validity_of_an_undone_account_that_was_a_month_ahead() {
    let added = |is_later| {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let now = lone.unix_seconds as u32;
        let highest = FolderId(now + 30 * 86_400);
        (lone.write(|pages| graveyard::bury(pages, None, highest, Epoch(0)))).unwrap();
        if is_later {
            lone.lead_in(Epoch(now + Epoch::TIMELINE_GAP));
        }
        lone.must(ANN, create_accounts(["new@example.org"]));
        lone.open("new@example.org", INBOX).folder.uid_validity.0
    };
    assert!(added(false) < added(true), "its UIDVALIDITY fell");
}
