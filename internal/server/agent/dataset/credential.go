package dataset

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A credential is recognized by its content, so its name, its location and the release that wrote it
// do not matter. test/scanning checks these patterns against the files that the commands write. A new pattern needs
// a new inspection level in package statcache, so that scans examine the indexed files again.

// credentialPrefixes begin the files of package statedir, which hold every private key and key share,
// and the backups of the metadata.
var credentialPrefixes = []string{"FSST\x01\x00", "FSST\x02\x00", "FEDSTORE BACKUP\n"}

// credentialTexts are the secrets that commands print or that a configuration file holds. A marker
// begins with a rare byte, so that searching for it is much faster than hashing. The pattern runs only
// on a file that has both the marker and the context.
var credentialTexts = []struct {
	marker, context []byte
	getPattern      func() *regexp.Regexp
}{
	{[]byte("v1."), []byte("fedstore-"), compileLazily(`fedstore-(site|user)-v1\.[\w-]{40}`)},
	{[]byte("FS3AAAAAA"), nil, getS3KeyPattern},
	{[]byte("FS2AAAAAA"), nil, getS3KeyPattern},
	{[]byte("FS1AAAAAA"), nil, getS3KeyPattern},
	{[]byte("_guest"), nil, compileLazily(`(/|%2[Ff])_guest(\\?/|%2[Ff])[A-Z2-7]{26}`)},
	{[]byte("Host-fedstore-session"), nil, compileLazily(`__Host-fedstore-session\W{1,8}[A-Z2-7]{26}`)},
	{[]byte("?token="), []byte("/sign-in?"), compileLazily(`/_console/sign-in\?token=[\w-]{20}`)},
	{[]byte("[oidc]"), nil, compileLazily(`(?ms)^state_directories\b.*^\[oidc\].*^\s*client_secret\s*=`)},
}

// getS3KeyPattern matches an access key ID, whose expiry begins with four zero bytes, beside a secret key.
var getS3KeyPattern = compileLazily(
	`(?s)FS[1-9]A{6}[A-Z2-7]{14}.{0,1000}\b[0-9a-f]{64}\b|\b[0-9a-f]{64}\b.{0,1000}FS[1-9]A{6}[A-Z2-7]{14}`)

// compileLazily keeps the compilation, which takes milliseconds, out of the start of every command.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// HasCredentialPrefix reports whether a file that begins with head is one of fedstore's binary secrets.
func HasCredentialPrefix(head []byte) bool {
	for _, prefix := range credentialPrefixes {
		if len(head) >= len(prefix) && string(head[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// HasCredential reports whether head, the first block of a file, holds one of fedstore's secrets, also in a
// member of an archive or in compressed form.
func HasCredential(head []byte) bool {
	return newArchiveInspector(uint64(len(head))).inspectHead(head, bytes.NewReader(nil))
}

// ErrCredential is the result of reading a credential through an InspectingReader.
var ErrCredential = errors.New("the file holds a credential")

// InspectingReader reads the blocks of File. With the first one it searches for a credential, in an archive up to
// Size bytes. With each one it searches the ZIP members that begin there.
type InspectingReader struct {
	File io.ReaderAt
	Size uint64
	// ReportProgress, if set, is called throughout a search of an archive. An error ends the read.
	ReportProgress func(readByteCount int) error
}

// ReadAt implements io.ReaderAt.
func (r InspectingReader) ReadAt(data []byte, offset int64) (int, error) {
	size, err := r.File.ReadAt(data, offset)
	if offset == 0 {
		searchErr := r.searchFile(r.Size, func(inspector *archiveInspector, file *io.SectionReader) bool {
			_, _ = file.Seek(int64(size), io.SeekStart) // fails only for a negative offset
			return inspector.inspectHead(data[:size], file)
		})
		if searchErr != nil {
			return 0, searchErr
		}
	}
	searchErr := r.searchFile(uint64(size), func(inspector *archiveInspector, file *io.SectionReader) bool {
		return inspector.inspectZipMembersInBlock(file, data[:size], offset)
	})
	if searchErr != nil {
		return 0, searchErr
	}
	return size, err
}

// searchFile runs hasCredential within the limits for inputSize bytes. It returns ErrCredential or a read error.
func (r InspectingReader) searchFile(inputSize uint64, hasCredential func(*archiveInspector, *io.SectionReader) bool) error {
	inspector := newArchiveInspector(inputSize)
	inspector.reportProgress = r.ReportProgress
	if hasCredential(inspector, io.NewSectionReader(observedFile{inspector, r.File}, 0, int64(r.Size))) {
		return ErrCredential
	}
	return inspector.err
}

func hasPlainCredential(head []byte) bool {
	// Commands read tokens and configurations in UTF-16 too. The test spares other files a copy.
	if bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff")) {
		head, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), head) // It replaces invalid input.
	}
	for _, text := range credentialTexts {
		if bytes.Contains(head, text.marker) && bytes.Contains(head, text.context) && text.getPattern().Match(head) {
			return true
		}
	}
	return HasCredentialPrefix(head) || hasWrappedToken(head)
}

// getWrappedTokenPattern applies to text without its white space. It requires more of the token than any sentence
// that follows a mention of the prefix would supply.
var getWrappedTokenPattern = compileLazily(`fedstore-(site|user)-v1\.[\w-]{300}`)

// hasWrappedToken finds a token with white space in it, which commands ignore.
func hasWrappedToken(head []byte) bool {
	// A file that is only a token may be split anywhere, and other text at hyphens or spaces.
	mayHaveToken := bytes.Contains(head, []byte("v1.")) && bytes.Contains(head, []byte("fedstore")) ||
		bytes.HasPrefix(removeSpaces(head[:min(len(head), 64)]), []byte("fedstore"))
	return mayHaveToken && getWrappedTokenPattern().Match(removeSpaces(head))
}

func removeSpaces(text []byte) []byte { return bytes.Join(bytes.Fields(text), nil) }
