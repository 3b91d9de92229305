# Sieve saw the tab of a fold, and style sheets

`header :contains` missed words on both sides of a fold with a tab. `body :text` matched style sheets and scripts, and missed XHTML. Pigeonhole does neither. **Found by** the tester of clients and connectors.

**Cause.** Unfolding kept the tab, only tags were dropped, and only `text/*` counted as text.

**Fix.** The tab is a space, what is in `style` and `script` is dropped, and XHTML counts as HTML, in UTF-8.

**The first fix caused a bug,** found by the tester who attacked it. It knew no comments or quotes, so `<!-- <style> -->` hid a whole body from the rules. Also `your<br>invoice` missed "your invoice", and XHTML's charset was ignored. Now comments and attributes are passed over, a tag leaves a space as in Pigeonhole, and the charset counts.

**The document then said too much,** as that tester saw: a quote that opens an attribute's value and is never closed does hide the rest. A browser shows none of it either, so only the document changed.

**Test.** `a_folds_tab_is_a_space_and_the_text_of_html_is_what_is_shown`. **Cost.** A script that relied on the old answers files otherwise: as in Pigeonhole, `in<b>voice` is now two words.
