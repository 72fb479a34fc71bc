package disk

// GetCapacity returns the sum of the sizes, in bytes, of the file systems at paths.
func GetCapacity(paths []string) (capacityBytes uint64, _ error) {
	for _, path := range paths {
		usage, err := OSFileSystem{}.GetUsage(path)
		if err != nil {
			return 0, err
		}
		capacityBytes += usage.CapacityBytes
	}
	return capacityBytes, nil
}
