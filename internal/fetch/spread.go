package fetch

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
)

const (
	// minSpreadSize is the least read, in bytes, for which the connections to two more stores pay.
	minSpreadSize = 32 << 20
	// Above maxSpreadLinkRate bytes per second, the decoding of parity may limit a reader.
	maxSpreadLinkRate = 125e6
)

// shouldSpreadLoad reports whether request should read parity too. When every site restores one large stripe, the sites
// with the most data groups otherwise finish last. Many small stripes even that out, and equal parts would wait for a
// site with a slower link.
func (e *Engine) shouldSpreadLoad(request stripereader.Request) bool {
	size := 0
	for _, next := range request.Ranges {
		size += next.Size
	}
	return size >= minSpreadSize && e.getLinkStatus() == nil && !slices.ContainsFunc(request.Stripe.GetGroups(), func(group *pb.Group) bool {
		readerRate, siteRate := e.federation.GetLinkRates(group.GetSite())
		return readerRate == 0 || readerRate > maxSpreadLinkRate || cmp.Or(siteRate, readerRate) < readerRate/2
	})
}
