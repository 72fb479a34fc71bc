package statedir

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// DiskSecrets are the secrets in the state and spare directories at the top of one disk.
type DiskSecrets struct {
	// ShareDirectories have a share that EraseAllShares can erase.
	ShareDirectories []string
	// UnerasableShares are the file names of the shares that take no write. Shares of one sealing key have the same name.
	UnerasableShares []string
	// ClearCredentialPaths are the copies of CredentialsName that are not sealed.
	ClearCredentialPaths []string
}

// ListDiskSecrets searches the disk at diskPath.
func ListDiskSecrets(diskPath string) (secrets DiskSecrets) {
	for _, sharePath := range findStateFiles(diskPath, sharePrefix+"?*") {
		if file, err := os.OpenFile(sharePath, os.O_WRONLY, 0); err == nil {
			_ = file.Close()
			secrets.ShareDirectories = append(secrets.ShareDirectories, filepath.Dir(filepath.Dir(sharePath)))
		} else if !errors.Is(err, fs.ErrNotExist) {
			secrets.UnerasableShares = append(secrets.UnerasableShares, filepath.Base(sharePath))
		}
	}
	for _, credentialPath := range findStateFiles(diskPath, CredentialsName) {
		if found, err := readRecord(credentialPath); err == nil && !found.isSealed && !found.removed {
			secrets.ClearCredentialPaths = append(secrets.ClearCredentialPaths, credentialPath)
		}
	}
	return secrets
}

func findStateFiles(diskPath, namePattern string) []string {
	matches, _ := fs.Glob(os.DirFS(diskPath), path.Join("*", subdirectory, namePattern)) // The pattern is valid.
	for i, match := range matches {
		matches[i] = filepath.Join(diskPath, match)
	}
	return matches
}
