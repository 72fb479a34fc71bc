package view

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// RecordRead completes record and returns once it is durable.
func (c *Core) RecordRead(resolved *Resolution, record *pb.AuditRecord) error {
	record.User, record.Name, record.IsProject, record.Site = resolved.User, resolved.Name, resolved.Project != nil, c.Runtime.Principal.Site
	record.Tag, record.NameId = resolved.Tag.GetName(), resolved.GetID()
	record.ProjectVersion = resolved.Project.GetVersion()
	if record.IsProject {
		record.CollectionOwners = GetCollectionOwners(resolved, record.Paths)
	}
	return c.AuditLog.Append(record)
}

// GetCollectionOwners returns, by name, the owners of the collections of a project's paths.
func GetCollectionOwners(resolved *Resolution, paths [][]byte) map[string]string {
	owners := map[string]string{}
	for _, path := range paths {
		name, _, _ := bytes.Cut(path, []byte("/"))
		owners[string(name)] = ""
	}
	for _, collection := range resolved.Collections {
		if _, isRead := owners[collection.Name]; isRead {
			owners[collection.Name] = collection.Owner
		}
	}
	return owners
}

// The actions of the audit records of authorized reads.
const (
	ActionReadOrigin    = "read-origin"
	ActionReadFragments = "read-fragments"
	ActionReadKeys      = "read-keys"
)
