"""How vLLM's GPU model runner moves a Mamba state between pages under speculative decoding."""


class Progress:
    """What the worker knows of a request. With steps in flight, the scheduler assumes accepted drafts."""

    def __init__(self, token_count, page_tokens):
        self.token_count, self._page_tokens = token_count, page_tokens
        # The running state is in the page `_column + _offset` of the page table.
        self._column, self._offset = (token_count - 1) // page_tokens, 0

    def find_page(self, page_ids):
        return page_ids[self._column + self._offset]

    def write_states(self, pages, page_ids, states, certain_end):
        """`states` has the state after `certain_end` tokens, and then that after each draft token."""
        self._column = (certain_end + len(states) - 2) // self._page_tokens
        self._offset = self.token_count - certain_end
        pages[page_ids[self._column : self._column + len(states)]] = states[:, None]
        boundary = self.token_count // self._page_tokens * self._page_tokens
        if boundary >= certain_end:
            # The accepted tokens have completed a page, which gets the state at its end.
            column = boundary // self._page_tokens - 1
            pages[page_ids[column]] = pages[page_ids[self._column + boundary - certain_end]]
            if column == self._column:
                self._offset = 0
