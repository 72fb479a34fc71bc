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
)

// handleProbe reads one cell for a core. It responds with zeros in place of the cell, because a core
// is no authorized reader and may be outside the stripe's region.
func (s *server) handleProbe(writer http.ResponseWriter, request *http.Request) error {
	if _, err := transport.RequirePeer(request.Context(), principal.RoleCore); err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(request, "stripe")
	if err == nil && numbers[0] != 0 {
		err = s.readRandomCell(request.Context(), numbers[0])
	}
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.Itoa(storeclient.ProbeSize))
	_, err = writer.Write(make([]byte, storeclient.ProbeSize))
	return err
}

// readRandomCell reads and verifies a cell of the store's group as a fetch would, with local parity.
func (s *server) readRandomCell(ctx context.Context, stripeID uint64) error {
	view, err := s.getView(ctx, stripeID, 0)
	if err != nil {
		return err
	}
	committed := view.getCommitted()
	if committed == nil {
		return errcode.New(errcode.NotFound, "stripe %d has no group at store %s", stripeID, s.principal.GetAddress())
	}
	location, err := newGroupLocation(view.stripe, int(committed.GetGroupIndex()), committed.GetGroup())
	if err != nil {
		return err
	}
	reader := newGroupReader(s.disks, location)
	defer reader.closeFiles()
	defer s.queueCorrectionIfDamaged(reader)
	rowIndex := rand.IntN(location.geometry.GetRowCount())
	_, err = reader.getCell(rowIndex, rand.IntN(location.geometry.GetDataFragmentCount()))
	return err
}
