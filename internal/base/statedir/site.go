package statedir

import "path/filepath"

// siteName is the file that names the site of one directory. Its period keeps every release from mirroring it.
const siteName = ".site"

// ReadSite returns what WriteSite has recorded in directory, or "" if that is absent or damaged.
func ReadSite(directory string) string {
	found, _ := readRecord(filepath.Join(directory, subdirectory, siteName))
	return string(found.data)
}

// WriteSite records that directory belongs to site.
func WriteSite(directory, site string) error {
	return writeCopy(filepath.Join(directory, subdirectory), siteName, encodeRecord(record{generation: 1, data: []byte(site)}))
}
