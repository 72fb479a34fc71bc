package store

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// handleProbe reads one cell for a core. It responds with zeros in place of the cell, because a core
// is no authorized reader and may be outside the stripe's region.
func (h *groupHandler) handleProbe(writer http.ResponseWriter, request *http.Request) error {
	if _, err := transport.RequirePeer(request.Context(), principal.RoleCore); err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(request, "stripe")
	if err == nil && numbers[0] != 0 {
		err = h.readRandomCell(request.Context(), numbers[0])
	}
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.Itoa(storeclient.ProbeSize))
	_, err = writer.Write(make([]byte, storeclient.ProbeSize))
	return err
}

// readRandomCell reads and verifies a cell of the store's group as a fetch would, with local parity.
func (h *groupHandler) readRandomCell(ctx context.Context, stripeID uint64) error {
	view, err := h.views.GetView(ctx, stripeID, 0)
	if err != nil {
		return err
	}
	committed := view.GetCommitted()
	if committed == nil {
		return errcode.New(errcode.NotFound, "stripe %d has no group at store %s", stripeID, h.views.Principal.GetAddress())
	}
	location, err := fragment.NewLocation(view.Stripe, int(committed.GetGroupIndex()), committed.GetGroup())
	if err != nil {
		return err
	}
	reader := fragment.NewGroupReader(h.disks, location)
	defer reader.CloseFiles()
	defer h.corrector.QueueCorrectionIfDamaged(reader)
	rowIndex := rand.IntN(location.Geometry.GetRowCount())
	_, err = reader.GetCell(rowIndex, rand.IntN(location.Geometry.GetDataFragmentCount()))
	return err
}
