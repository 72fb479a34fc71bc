package identity

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// abandonedIndexFile holds a log index of the last history that AbandonHistory has left.
const abandonedIndexFile = "abandoned-history"

// ObserveLogIndex states that the process relies on logIndex, whose history the registry may not have reached.
func (t *Trust) ObserveLogIndex(logIndex uint64) {
	if raftgroup.IsLaterHistory(logIndex, t.observedIndex.Load()) {
		t.observedIndex.Store(logIndex)
	}
}

// GetHistoryIndex returns a log index of the latest history on which the process relies.
func (t *Trust) GetHistoryIndex() uint64 {
	return max(t.observedIndex.Load(), t.GetRegistry().GetVersion())
}

// HasAbandonedHistory reports whether AbandonHistory has had an effect.
func (t *Trust) HasAbandonedHistory() bool { return t.hasAbandonedHistory.Load() }

// AbandonHistory installs and caches registry, which may be nil, if a restore separates it from GetHistoryIndex.
// The caller has confirmed that this restore was undone.
func (t *Trust) AbandonHistory(registry *pb.SiteRegistry) (err error) {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	current, historyIndex := t.snapshot.Load(), t.GetHistoryIndex()
	if registry == nil || registry.FederationId != current.registry.GetFederationId() ||
		!raftgroup.IsLaterHistory(historyIndex, registry.Version) {
		return nil
	}
	if cachedVersion := current.registry.GetVersion(); cachedVersion > registry.Version &&
		raftgroup.IsSameHistory(cachedVersion, registry.Version) {
		registry = current.registry
	}
	// The files come first, because the change restarts the node.
	if t.state != nil {
		t.saveMutex.Lock()
		defer t.saveMutex.Unlock()
		err = errors.Join(
			t.state.Write(abandonedIndexFile, binary.BigEndian.AppendUint64(nil, historyIndex)),
			SaveRegistry(t.state, registry))
	}
	t.observedIndex.Store(0)
	t.abandonedIndex.Store(historyIndex)
	t.hasAbandonedHistory.Store(true)
	t.snapshot.Store(newTrustSnapshot(registry))
	close(current.replaced)
	return err
}

// VerifyNotRevoked returns errcode.Denied if the registry shows that a revocation or a restore has ended the
// credentials of subject. It may precede their history, of which only a core can tell whether it was undone.
func (t *Trust) VerifyNotRevoked(subject principal.Principal) error {
	snapshot := t.snapshot.Load()
	registry, site := snapshot.registry, snapshot.sites[subject.Site]
	if subject.Generation > registry.GetVersion() {
		return principal.VerifyNotRevoked(site, principal.ClearUndoneGeneration(subject, registry))
	}
	return principal.VerifyCredentials(registry, site, subject)
}

// VerifyCertificateNotRevoked is VerifyNotRevoked and VerifyLoginNotLost.
func (t *Trust) VerifyCertificateNotRevoked(certificate *Certificate) error {
	return cmp.Or(t.VerifyNotRevoked(certificate.Principal), t.VerifyLoginNotLost(certificate))
}

// HasLostLogins reports whether the history continues a restored state of federation version 3 or earlier.
func (t *Trust) HasLostLogins() bool {
	ancestors := t.GetRegistry().GetHistory().GetAncestors()
	return len(ancestors) > 0 && ancestors[0].LostLoginsEndNs != 0
}

// VerifyLoginNotLost returns errcode.Denied for the certificate of a profile whose login may have followed a restored state
// of federation version 3 or earlier. A renewal has the generation of its login, so the state's last tokens and the
// time of issue must tell.
func (t *Trust) VerifyLoginNotLost(certificate *Certificate) error {
	registry := t.GetRegistry()
	ancestors := registry.GetHistory().GetAncestors()
	if len(ancestors) == 0 || !certificate.MayLackLoginIndex() {
		return nil
	}
	issueSeconds, start := certificate.NotBefore.Add(MaxClockSkew).Unix(), time.Unix(0, ancestors[0].LostLoginsStartNs)
	if issueSeconds < start.Unix() || issueSeconds >= time.Unix(0, ancestors[0].LostLoginsEndNs).Unix() {
		return nil
	}
	digest := sha256.Sum256(principal.EncodeLoginProof(registry.FederationId, certificate.Principal.GetAddress(), certificate.Key))
	if slices.ContainsFunc(ancestors[0].RestoredLoginDigests, func(restored []byte) bool { return bytes.Equal(restored, digest[:]) }) {
		return nil
	}
	return errcode.New(errcode.Denied, "the credentials of %s were issued or renewed after %s, and revoked by a restore of the metadata "+
		"of that time; ask the site's administrator for a token, and run 'fedstore login --replace'",
		certificate.Principal, start.UTC().Format(time.RFC3339))
}

// MayLackLoginIndex reports whether c is of a user's profile that may precede federation version 4. It returns false for
// the short-lived certificates with which a gateway acts for a user.
func (c *Certificate) MayLackLoginIndex() bool {
	return c.Principal.Role == principal.RoleUser && c.Principal.History == principal.HistoryID{} &&
		c.NotAfter.Sub(c.NotBefore) >= CertificateLifetime
}

// IsAbandoned reports whether logIndex is of the history that AbandonHistory has left.
func (t *Trust) IsAbandoned(logIndex uint64) bool {
	return raftgroup.IsLaterHistory(logIndex, t.GetRegistry().GetVersion()) &&
		raftgroup.IsSameHistory(logIndex, t.GetAbandonedIndex())
}

// SetReplicaIndex gives the access log index with which a core has started, or 0.
func (t *Trust) SetReplicaIndex(logIndex uint64) { t.replicaIndex.Store(logIndex) }

// isRefused reports whether registry follows the undone restore, which a reset core serves until it has caught up, while
// this core's replica precedes that. An empty core takes it, because it may have been reset to follow that restore after all.
func (t *Trust) isRefused(registry *pb.SiteRegistry) bool {
	replicaIndex := t.replicaIndex.Load()
	return replicaIndex != 0 && raftgroup.IsLaterHistory(registry.GetVersion(), replicaIndex) && t.IsAbandoned(registry.GetVersion())
}

// GetAbandonedIndex returns a log index of the last history that AbandonHistory has left, or 0.
func (t *Trust) GetAbandonedIndex() uint64 { return t.abandonedIndex.Load() }

func (t *Trust) loadAbandonedIndex() {
	encoded, _ := t.state.Read(abandonedIndexFile) // Without the record, the history may be the current one.
	if len(encoded) == 8 {
		t.abandonedIndex.Store(binary.BigEndian.Uint64(encoded))
	}
}
