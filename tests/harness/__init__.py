"""What the black-box tests share. It knows Candor only through its documented outside."""
