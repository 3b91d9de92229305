# Text that was in no part

**Problem.** The scanner read `boundary` and `charset` only as plain parameters or plain continuations. RFC 2231 also allows `boundary*=us-ascii''abc`.
Such a multipart got one empty part, as did any whose boundary never occurs. Mail apps then showed nothing, and SEARCH found nothing. This was found by reading public bug reports.

**Choice.** Both parameters are decoded, and a multipart without parts gets its whole body as one `text/plain` part. Dovecot gives an empty part there,
so this is a deliberate difference. Changing the multipart's own type to text was the other option, but BODYSTRUCTURE would then contradict the header.

Structures are stored at delivery, so existing mail keeps the wrong ones.

| option | verdict |
|---|---|
| Rewrite the stored structures at the upgrade | It must read every structure of every database to find a handful of messages, and restores and old archives would bring the wrong ones back |
| A new version byte, and a new scan for each older structure that has an empty multipart | 0.4.0 cannot read that version, so the fix would wait for `upgrade finish` |
| **Correct the structure when it is read** | Chosen |

The charset and the missing part follow from the stored structure alone, so `Structure::decode` adds them. Only an encoded boundary needs the message. A stored
structure shows that case: it has `boundary*`, and an empty part in a body that is not empty, which no new scan produces. Each FETCH of such a message's parts, and each search
of its body, scans it again. That cost was not measured. Other messages pay for one search for `*` in their structure.

The summaries' version rose to 6, since a filter that was made from the old structure would rule these messages out.

**Left.** A multipart that ends just after its first boundary line looks the same in a stored structure, so it too becomes one text, with that line in it.
