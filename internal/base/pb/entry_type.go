package pb

// IsDirectory reports whether t is the type of a directory, empty or not.
func (t EntryType) IsDirectory() bool {
	return t == EntryType_ENTRY_TYPE_DIRECTORY || t == EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}
