//! A node that gets too little processor time sends its sessions to the others, and so keeps what
//! it gets for its copies. It is a suspect by then, so its `/readyz` fails already.

use candor_protocol::imap::Shedding;
use tokio::sync::watch;

pub async fn shed_while_starved(mut is_starved: watch::Receiver<bool>, shedding: Shedding) {
    while is_starved.wait_for(|&it| it).await.is_ok() {
        tracing::warn!("this node gets too little processor time; it turns its clients away");
        shedding.shed_while(|| *is_starved.borrow()).await;
        if is_starved.wait_for(|&it| !it).await.is_ok() {
            tracing::info!("this node takes clients again");
        }
    }
}
