# Searching for chance failures

Three full runs in a row each failed one test of about 4,300.
