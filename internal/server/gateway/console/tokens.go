package console

import (
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/principal"
)

const (
	// maxTokensPerPrincipal bounds a table; a further token replaces the principal's oldest.
	maxTokensPerPrincipal = 32
	// maxUsedFormCount bounds the memory of a session, at about 200 KB.
	maxUsedFormCount = 1000
)

// tokenTable maps random tokens to principals, in memory. The zero value is empty.
type tokenTable struct {
	mutex sync.Mutex
	// entries is by the hash of the token, so that the time of a lookup reveals nothing.
	entries map[[sha256.Size]byte]tokenEntry
}

type tokenEntry struct {
	principal principal.Principal
	expiry    time.Time
	// usedForms has the tokens of the session's forms that have succeeded and must not run again, each with a summary of its result.
	usedForms map[string]string
	// previews has the digest of the last preview of each project that has not been updated since.
	previews map[string]*uint64
	// selection is the session's last one.
	selection storedSelection
}

// storedSelection has the encoded fields of the form that has checked files, of at most maxFormSize bytes.
type storedSelection struct{ id, fields string }

func (t *tokenTable) addToken(principal principal.Principal, lifetime time.Duration) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[[sha256.Size]byte]tokenEntry{}
	}
	now, ownCount := time.Now(), 0
	var oldestKey [sha256.Size]byte
	for key, entry := range t.entries {
		if now.After(entry.expiry) {
			delete(t.entries, key)
		} else if entry.principal == principal {
			if ownCount++; ownCount == 1 || entry.expiry.Before(t.entries[oldestKey].expiry) {
				oldestKey = key
			}
		}
	}
	if ownCount >= maxTokensPerPrincipal {
		delete(t.entries, oldestKey)
	}
	token := rand.Text()
	t.entries[sha256.Sum256([]byte(token))] = tokenEntry{principal, now.Add(lifetime), map[string]string{}, map[string]*uint64{}, storedSelection{}}
	return token
}

func (t *tokenTable) findToken(token string) (principal.Principal, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[sha256.Sum256([]byte(token))]
	return entry.principal, time.Now().Before(entry.expiry)
}

func (t *tokenTable) deleteTokens(isSelected func(principal.Principal) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ [sha256.Size]byte, entry tokenEntry) bool { return isSelected(entry.principal) })
}

// markFormUsed ends the session of token at its maxUsedFormCount-th form, which invalidates all of its forms.
func (t *tokenTable) markFormUsed(token, formToken string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sha256.Sum256([]byte(token))
	if entry, isFound := t.entries[key]; isFound {
		if entry.usedForms[formToken] = ""; len(entry.usedForms) >= maxUsedFormCount {
			delete(t.entries, key)
		}
	}
}

func (t *tokenTable) isFormUsed(token, formToken string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isUsed := t.entries[sha256.Sum256([]byte(token))].usedForms[formToken]
	return isUsed
}

// setFormResult is for a form that markFormUsed has counted.
func (t *tokenTable) setFormResult(token, formToken, result string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, isFound := t.entries[sha256.Sum256([]byte(token))]; isFound {
		entry.usedForms[formToken] = result
	}
}

func (t *tokenTable) getFormResult(token, formToken string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[sha256.Sum256([]byte(token))].usedForms[formToken]
}

func (t *tokenTable) setSelection(token string, selection storedSelection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sha256.Sum256([]byte(token))
	if entry, isFound := t.entries[key]; isFound {
		entry.selection = selection
		t.entries[key] = entry
	}
}

func (t *tokenTable) getSelection(token string) storedSelection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[sha256.Sum256([]byte(token))].selection
}

// setPreview forgets the preview of project if digest is nil. It bounds the previews as markFormUsed bounds the forms.
func (t *tokenTable) setPreview(token, project string, digest *uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sha256.Sum256([]byte(token))
	if entry, isFound := t.entries[key]; !isFound || digest == nil {
		delete(entry.previews, project)
	} else if entry.previews[strings.Clone(project)] = digest; len(entry.previews) >= maxUsedFormCount {
		delete(t.entries, key)
	}
}

func (t *tokenTable) getPreview(token, project string) *uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[sha256.Sum256([]byte(token))].previews[project]
}

// takeToken is findToken, and removes the token.
func (t *tokenTable) takeToken(token string) (principal.Principal, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sha256.Sum256([]byte(token))
	entry := t.entries[key]
	delete(t.entries, key)
	return entry.principal, time.Now().Before(entry.expiry)
}
