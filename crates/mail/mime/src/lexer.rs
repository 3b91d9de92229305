/// The first word of each item in a list that commas divide, without comments and parameters.
pub fn keywords(value: &[u8]) -> Vec<&[u8]> {
    let mut lexer = Lexer::new(value);
    let mut found = vec![lexer.token()];
    while lexer.peek().is_some() {
        if lexer.quoted().is_none() && lexer.next_byte() == Some(b',') {
            found.push(lexer.token());
        }
        lexer.skip_blanks();
    }
    found
}

/// Reads the pieces of a structured header value (RFC 5322 section 3.2). Whatever is left open,
/// be it a quote or a comment, runs to the end.
#[derive(Clone)]
pub(crate) struct Lexer<'a> {
    rest: &'a [u8],
}

impl<'a> Lexer<'a> {
    pub fn new(value: &'a [u8]) -> Self {
        Self { rest: value }
    }

    pub fn peek(&self) -> Option<u8> {
        self.rest.first().copied()
    }

    pub fn next_byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    pub fn eat(&mut self, byte: u8) -> bool {
        self.peek() == Some(byte) && self.next_byte().is_some()
    }

    pub fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a [u8] {
        let length = self.rest.iter().take_while(|&&byte| wanted(byte)).count();
        let taken;
        (taken, self.rest) = self.rest.split_at(length);
        taken
    }

    /// Skips white space and comments, and gives the last comment.
    pub fn skip_blanks(&mut self) -> Option<Vec<u8>> {
        let mut comment = None;
        loop {
            self.rest = self.rest.trim_ascii_start();
            if !self.eat(b'(') {
                return comment;
            }
            comment = Some(self.until_closed(b'(', b')'));
        }
    }

    /// The text of a quoted string, if one starts here.
    pub fn quoted(&mut self) -> Option<Vec<u8>> {
        self.eat(b'"').then(|| self.until_closed(b'"', b'"'))
    }

    /// A token of RFC 2045, which may be empty, and the blanks around it.
    pub fn token(&mut self) -> &'a [u8] {
        self.skip_blanks();
        let token = self.take_while(|byte| byte > b' ' && !b"()<>@,;:\\\"/[]?=".contains(&byte));
        self.skip_blanks();
        token
    }

    fn until_closed(&mut self, opening: u8, closing: u8) -> Vec<u8> {
        let mut text = Vec::new();
        let mut depth = 0_usize;
        while let Some(byte) = self.next_byte() {
            if byte == b'\\' {
                text.extend(self.next_byte());
                continue;
            }
            if byte == closing {
                let Some(outer) = depth.checked_sub(1) else {
                    break;
                };
                depth = outer;
            } else if byte == opening {
                depth += 1;
            }
            text.push(byte);
        }
        text
    }
}
