package mirrorstate

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// identityName holds "FEDERATION_ID COLLECTION_ID". Released clients accept no further field in the header of the log.
const identityName, rewrittenIdentityName = "source", "source.new"

// Source identifies what a directory mirrors. Any user can take the name of a deleted project, or of a collection that a
// restore has lost, and other federations have the same names and IDs.
type Source struct {
	FederationID, Name string
	// ProjectID is 0 for a collection. CollectionID is 0 for a project, and if the core does not send it.
	ProjectID, CollectionID uint64
}

// AnySource opens the log of whatever the directory mirrors.
var AnySource = Source{}

func (s Source) formatHeader() string {
	return fmt.Sprint(headerPrefix, s.Name, " ", s.ProjectID, "\n")
}

// CheckSource returns errcode.Invalid unless the directory of s mirrors requested.
func (s *State) CheckSource(requested Source) error {
	recorded := s.source
	switch {
	case recorded.Name != requested.Name:
		return errcode.New(errcode.Invalid, "it mirrors %q; use another output directory", recorded.Name)
	case recorded.FederationID != "" && recorded.FederationID != requested.FederationID:
		return errcode.New(errcode.Invalid, "it mirrors %q of another federation; use that federation's profile, or another "+
			"output directory", recorded.Name)
	case recorded.ProjectID != requested.ProjectID ||
		recorded.CollectionID != 0 && requested.CollectionID != 0 && recorded.CollectionID != requested.CollectionID:
		return errcode.New(errcode.Invalid, "it mirrors an earlier project or collection %q, and another one has that name now; "+
			"use another output directory", recorded.Name)
	}
	return nil
}

// loadSource sets s.source from s.header and the identity file, which a released client does not write.
func (s *State) loadSource() error {
	newDamageError := func(name string) error {
		return errcode.New(errcode.Other, "its file %q is damaged, or of a later release", name)
	}
	s.source = Source{}
	text, hasPrefix := strings.CutPrefix(s.header, headerPrefix)
	if _, err := fmt.Sscanf(text, "%s %d\n", &s.source.Name, &s.source.ProjectID); err != nil || !hasPrefix {
		return newDamageError(LogName)
	}
	identity, err := s.directory.ReadFile(identityName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := fmt.Sscanf(string(identity), "%q %d\n", &s.source.FederationID, &s.source.CollectionID); err != nil {
		return newDamageError(identityName)
	}
	return nil
}

// bindSource records what s.source lacks of requested, which has passed CheckSource.
func (s *State) bindSource(requested Source) error {
	if requested.CollectionID = cmp.Or(requested.CollectionID, s.source.CollectionID); requested == s.source {
		return nil
	}
	file, err := s.directory.OpenFile(rewrittenIdentityName, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%q %d\n", requested.FederationID, requested.CollectionID)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	s.source = requested
	return s.directory.Rename(rewrittenIdentityName, identityName)
}
