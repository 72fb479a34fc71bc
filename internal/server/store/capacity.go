package store

// GetCapacity returns the sum of the sizes, in bytes, of the file systems at paths.
func GetCapacity(paths []string) (capacityBytes uint64, _ error) {
	for _, path := range paths {
		usage, err := osFileSystem{}.GetUsage(path)
		if err != nil {
			return 0, err
		}
		capacityBytes += usage.capacityBytes
	}
	return capacityBytes, nil
}
