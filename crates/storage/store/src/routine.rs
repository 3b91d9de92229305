//! A fixed sequence of I/O, written as straight-line `async` code but stepped by hand.
//!
//! No executor is involved: each step hands out one request and takes its result, so a routine is
//! as deterministic as the state machine that it replaces.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use candor_disk::{Buffer, Disk, DiskError, FileId, FileKind, Outcome, Request, SegmentName};
use parking_lot::Mutex;

use crate::{Config, Damage, Finding};

#[derive(Default)]
struct Exchange {
    request: Option<Request>,
    result: Option<Result<Outcome, DiskError>>,
}

pub struct Routine<T> {
    body: Pin<Box<dyn Future<Output = T> + Send>>,
    exchange: Arc<Mutex<Exchange>>,
}

pub enum Step<T> {
    /// Run the request, then pass its result to [`Routine::resume`].
    Io(Request, Routine<T>),
    Done(T),
}

impl<T> Routine<T> {
    pub(crate) fn start<F>(body: impl FnOnce(Io) -> F) -> Step<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let exchange = Arc::<Mutex<Exchange>>::default();
        let body = Box::pin(body(Io(exchange.clone())));
        Self { body, exchange }.step()
    }

    pub fn resume(self, result: Result<Outcome, DiskError>) -> Step<T> {
        self.exchange.lock().result = Some(result);
        self.step()
    }

    fn step(mut self) -> Step<T> {
        match self
            .body
            .as_mut()
            .poll(&mut Context::from_waker(Waker::noop()))
        {
            Poll::Ready(value) => Step::Done(value),
            Poll::Pending => {
                let request = self.exchange.lock().request.take();
                Step::Io(request.expect("a routine waits only for I/O"), self)
            }
        }
    }
}

impl<T> Step<T> {
    /// Runs the routine to its end on this thread.
    pub fn finish(mut self, disk: &dyn Disk) -> T {
        loop {
            match self {
                Self::Io(request, routine) => self = routine.resume(request.run(disk)),
                Self::Done(value) => return value,
            }
        }
    }
}

/// A routine's way to the disk.
pub(crate) struct Io(Arc<Mutex<Exchange>>);

impl Io {
    async fn run(&self, request: Request) -> Result<Outcome, DiskError> {
        self.0.lock().request = Some(request);
        poll_fn(|_| {
            self.0
                .lock()
                .result
                .take()
                .map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Returns the bytes, padded with zeros, and how many of them lay inside the file.
    pub async fn read(
        &self,
        file: FileId,
        offset: u64,
        bytes: usize,
    ) -> Result<(Buffer, usize), Finding> {
        let request = Request::Read {
            file,
            offset,
            pieces: 1,
            piece_bytes: bytes,
        };
        match self.run(request).await {
            Ok(Outcome::Read {
                mut pieces,
                present,
            }) => Ok((pieces.swap_remove(0), present)),
            Ok(other) => unreachable!("a read ended in {other:?}"),
            Err(error) => Err(Finding {
                file,
                offset,
                damage: Damage::Unreadable(error.cause),
            }),
        }
    }

    pub async fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        (self.write_buffer(file, offset, Arc::new(Buffer::padded(bytes)))).await
    }

    pub async fn write_buffer(
        &self,
        file: FileId,
        offset: u64,
        buffer: Arc<Buffer>,
    ) -> Result<(), DiskError> {
        let request = Request::Write {
            file,
            offset,
            data: vec![buffer],
            sync: false,
        };
        self.run(request).await.map(drop)
    }

    pub async fn sync(&self, file: FileId) -> Result<(), DiskError> {
        self.run(Request::Sync { file }).await.map(drop)
    }

    pub async fn remove(&self, file: FileId) -> Result<(), DiskError> {
        self.run(Request::Remove { file }).await.map(drop)
    }

    pub async fn segments(&self, config: &Config) -> Result<Vec<SegmentName>, DiskError> {
        let log = config.file(FileKind::Log);
        match self.run(Request::Segments { log }).await? {
            Outcome::Segments(names) => Ok(names),
            other => unreachable!("listing segments ended in {other:?}"),
        }
    }

    pub async fn length(&self, file: FileId) -> Result<u64, DiskError> {
        match self.run(Request::Length { file }).await? {
            Outcome::Length(length) => Ok(length),
            other => unreachable!("asking for a length ended in {other:?}"),
        }
    }
}
