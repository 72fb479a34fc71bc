package membership

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A site that joined after a restored backup is admitted again with the same authority, so its earlier
// certificates become valid again.

const laterSitePrefix = "mL" // + site: Site

// saveLaterSites records the sites of registries, which are ordered newest first, that the backup lacks.
func (m *merger) saveLaterSites(registries []*pb.SiteRegistry) error {
	for _, registry := range slices.Backward(registries) {
		for _, site := range registry.Sites {
			if FindSite(m.registry, site.Name) != nil {
				continue
			}
			site = proto.CloneOf(site)
			// The site's users are added anew, and enabled.
			for _, name := range site.DisabledUsers {
				site.Revocations = append(slices.DeleteFunc(site.Revocations, func(other *pb.CredentialRevocation) bool {
					return other.Role == string(principal.RoleUser) && other.Name == name
				}), &pb.CredentialRevocation{Role: string(principal.RoleUser), Name: name, MinGeneration: registry.Version + 1})
			}
			if err := kv.SetMessage(m, []byte(laterSitePrefix+site.Name), site); err != nil {
				return err
			}
		}
	}
	return nil
}

func scanLaterSites(reader kv.Reader, visit func(*pb.Site) error) error {
	return kv.ScanPrefix(reader, []byte(laterSitePrefix), func(_, value []byte) error {
		site := &pb.Site{}
		if err := proto.Unmarshal(value, site); err != nil {
			return err
		}
		return visit(site)
	})
}

func (t *transaction) markLaterSitesLost() error {
	return scanLaterSites(t, func(site *pb.Site) error {
		if site.State == pb.SiteState_SITE_STATE_LOST {
			return nil
		}
		site.State, site.StateSinceNs = pb.SiteState_SITE_STATE_LOST, t.entry.TimeNanos
		return kv.SetMessage(t, []byte(laterSitePrefix+site.Name), site)
	})
}

// ListSitesLostInRestores returns the sites that were members at or after sinceNanos, that a restored backup lacked,
// and that have not been admitted again.
func ListSitesLostInRestores(reader kv.Reader, sinceNanos int64) (names []string, _ error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	err = scanLaterSites(reader, func(site *pb.Site) error {
		if site.StateSinceNs >= sinceNanos && FindSite(registry, site.Name) == nil {
			names = append(names, site.Name)
		}
		return nil
	})
	return names, err
}

// restoreRevocations gives site, which has just been admitted, the revocations that it had before a restore.
func (t *transaction) restoreRevocations(site *pb.Site) error {
	earlier := &pb.Site{}
	found, err := kv.GetMessage(t, []byte(laterSitePrefix+site.Name), earlier)
	if found && t.entry.Version >= version.V3 && bytes.Equal(earlier.CaCertificate, site.CaCertificate) {
		site.Revocations = earlier.Revocations
	}
	return err
}
