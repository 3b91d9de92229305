# A vacation response that was left in doubt was never sent

**What broke.** A node died while a response waited for a slow relay. That sender then got none for the script's `:days`. **Found by** the tester of clients and connectors.

**Cause.** Only the same message could repeat a sending in doubt. But a message does not wait for its response, so it does not come again.

**Fix** (`model/sendings.rs`). After 10 minutes no sending is under way. The sender's next message then takes the note over, and the response goes, marked as a possible repeat.

**Test.** `a_sending_that_was_left_in_doubt_passes_to_one_later_message`.

**Cost.** A relay that takes responses and never says so gets one for each sender every 10 minutes. A note's age is reckoned from its end, so changing `:days` shifts that wait.
