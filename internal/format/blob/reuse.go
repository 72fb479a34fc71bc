package blob

// GetLocationChecksum covers the fields that no chaining value verifies. It is 0 for a hole.
func (e Entry) GetLocationChecksum() uint32 {
	if e.IsHole() {
		return 0
	}
	clear(e.ChainingValue[:])
	return GetChecksum(AppendPage(nil, []Entry{e}))
}

// OpenPageForReuse is OpenPage for a writer that copies the children's entries. It sets their LocationChecksum
// from a second decryption.
func OpenPageForReuse(size uint64, page Node, segment []byte) ([]Node, error) {
	children, err := OpenPage(size, page, segment)
	if err != nil {
		return nil, err
	}
	copies, err := OpenUnverifiedPage(size, page, segment)
	for i, child := range copies {
		children[i].LocationChecksum = child.GetLocationChecksum()
	}
	return children, err
}
