package store

// Guessed adds up the guesses of all starts. What it has grown by since a moment is the Guess of the time since then.
func (s *Store) Guessed() Guess { return s.guessed }
