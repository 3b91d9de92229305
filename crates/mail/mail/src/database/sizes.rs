//! What a call and its reply count for against the database's limits on memory, and in its sender's scheduler.

use crate::{Answer, Change, Reply};

pub fn change_bytes(change: &Change) -> usize {
    match change {
        Change::Upload { piece, .. } => piece.len(),
        Change::AppendBatch { batch, .. } => {
            let keywords = batch.messages.iter().flat_map(|it| &it.flags.keywords);
            let keyword_bytes: usize = keywords.map(|it| size_of_val(it) + it.len()).sum();
            batch.end_of_spool.len() + size_of_val(&batch.messages[..]) + keyword_bytes
        }
        Change::EditScripts(crate::ScriptEdit::Put { source, .. })
        | Change::EditKnownScripts {
            edit: crate::ScriptEdit::Put { source, .. },
            ..
        } => source.len(),
        Change::Append { message, .. }
        | Change::AppendIfPlain { message }
        | Change::File { message, .. }
        | Change::EditOutbox {
            step: crate::OutboxStep::Return { notice: message },
            ..
        } => message.last_piece.len() + message.structure.len(),
        Change::Deliver(delivery) => {
            let message = delivery.message.iter();
            let message_bytes = message.map(|it| it.last_piece.len() + it.structure.len());
            (message_bytes.chain(delivery.wishes.iter().map(crate::Wish::bytes))).sum()
        }
        Change::AppendEach { messages, .. } => (messages.iter())
            .map(|it| it.last_piece.len() + it.structure.len())
            .sum(),
        Change::Retention(crate::RetentionChange::KeepAgain { message, .. }) => {
            message.step_bytes()
        }
        Change::Handover(_, step) => step.bytes(),
        Change::SaveSummary { summary, .. } => summary.bytes.len(),
        Change::Transfer { step, .. } => step.size().1,
        _ => 0,
    }
}

pub fn reply_bytes(reply: &Reply) -> usize {
    answer_bytes(&reply.answer)
}

fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::RestrainedRecipient(recipient) => answer_bytes(recipient),
        Answer::Content(content) => content.bytes.len(),
        Answer::Script(Ok(source))
        | Answer::RunningScript {
            source: Some(source),
            ..
        }
        | Answer::NamedRecipient {
            script: Some(source),
            ..
        }
        | Answer::Recipient {
            script: Some(source),
            ..
        } => source.len(),
        Answer::Cold(answer) => match &**answer {
            crate::ColdAnswer::Movable { piece, .. } => piece.len(),
            crate::ColdAnswer::Bodies { bodies, .. } => size_of_val(&bodies[..]),
            _ => 0,
        },
        Answer::Scanned(scanned) => (scanned.found.iter())
            .map(|it| size_of_val(it) + it.first_address.as_str().len())
            .sum(),
        Answer::Exported(found) => found.bytes(),
        Answer::Sizes { sizes, .. } => size_of_val(&sizes[..]),
        Answer::EmailIds { ids, .. } => size_of_val(&ids[..]),
        Answer::SaveDates { dates, .. } => size_of_val(&dates[..]),
        Answer::Summaries(it) => it.found.iter().map(|it| it.bytes.len()).sum(),
        Answer::Names(names) => names.iter().map(|it| size_of_val(it) + it.name.len()).sum(),
        Answer::Folders(folders) | Answer::FoldersWithSalts(folders, _) => (folders.iter())
            .map(|it| size_of_val(it) + it.name.len())
            .sum(),
        Answer::Origins(origins) => (origins.iter())
            .map(|it| size_of_val(it) + it.folder.name.len())
            .sum(),
        Answer::Hidden(messages) => (messages.iter())
            .map(|it| size_of_val(it) + it.folder.len() + it.flags.keyword_bytes())
            .sum(),
        Answer::Messages { messages, .. } => (messages.iter())
            .map(|message| {
                size_of_val(message) + message.structure.len() + message.content.bytes.len()
            })
            .sum(),
        _ => 0,
    }
}
