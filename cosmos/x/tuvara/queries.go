package tuvara

import (
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

type queryServer struct{ keeper *Keeper }

func (s queryServer) Params(ctx context.Context, _ *QueryParamsRequest) (*QueryParamsResponse, error) {
	params, err := s.keeper.params.Get(ctx)
	return &QueryParamsResponse{Params: params}, err
}

func (s queryServer) Status(ctx context.Context, _ *QueryStatusRequest) (*QueryStatusResponse, error) {
	status, err := s.keeper.newMachine(ctx).GetStatus()
	if err != nil {
		return nil, err
	}
	response := &QueryStatusResponse{
		Height: status.Height, SettledHeight: status.SettledHeight, SigningEpoch: status.Spans[0].Epoch, NeedsNewKey: status.ValueWait.IsLost,
		NextSelectionHeight: status.NextSelectionHeight, RegisteredCount: uint32(status.ValidatorCount),
	}
	if status.SelectionProblem != nil {
		response.SelectionProblem = status.SelectionProblem.Error()
	}
	for _, epoch := range status.Epochs {
		view := Epoch{
			Number: epoch.Number, State: formatEpochState(epoch), FreezeHeight: epoch.FreezeHeight,
			CeremonyDeadline: epoch.CeremonyDeadline, FirstHeight: epoch.FirstHeight,
		}
		if epoch.IsAdopted() {
			view.GroupKey = epoch.GroupKey.String()
		}
		if epoch.Challenge != nil {
			view.ChallengeHeight = epoch.Challenge.Height
			view.Challenge = epoch.Challenge.Value.String()
		}
		response.Epochs = append(response.Epochs, view)
	}
	return response, nil
}

func (s queryServer) Randomness(ctx context.Context, request *QueryRandomnessRequest) (*QueryRandomnessResponse, error) {
	status, err := s.keeper.newMachine(ctx).GetStatus()
	if err != nil {
		return nil, err
	}
	height := request.Height
	if height == 0 {
		height = status.SettledHeight
	}
	randomness, err := s.keeper.getRandomness(ctx, height)
	if errors.Is(err, ErrNoValue) {
		return nil, grpcstatus.Errorf(codes.NotFound, "%v; settled_height is %d", err, status.SettledHeight)
	}
	return &QueryRandomnessResponse{Randomness: randomness}, err
}

func (s queryServer) Committee(ctx context.Context, request *QueryCommitteeRequest) (*QueryCommitteeResponse, error) {
	machine := s.keeper.newMachine(ctx)
	status, err := machine.GetStatus()
	if err != nil {
		return nil, err
	}
	if status.FindEpoch(request.Epoch) == nil {
		return nil, grpcstatus.Errorf(codes.NotFound, "epoch %d is not announced, or has ended; query an earlier height for an ended one", request.Epoch)
	}
	committee, err := machine.GetCommittee(request.Epoch)
	if err != nil {
		return nil, err
	}
	announcement, err := json.Marshal(committee.Announcement)
	if err != nil {
		return nil, err
	}
	response := &QueryCommitteeResponse{Announcement: string(announcement)}
	for position, member := range committee.Members {
		id := committee.Announcement.Members[position].ID
		response.Members = append(response.Members, Member{ValidatorAddress: member.Operator, Id: id.String(), Weight: uint32(member.Weight)})
	}
	if committee.Certificate == nil {
		return response, nil
	}
	certificate, err := json.Marshal(committee.Certificate)
	response.Certificate = string(certificate)
	return response, err
}

func (s queryServer) Validator(ctx context.Context, request *QueryValidatorRequest) (*QueryValidatorResponse, error) {
	operator, err := s.keeper.normalizeOperator(request.ValidatorAddress)
	if err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	account, err := s.keeper.newMachine(ctx).GetAccount(operator)
	if err != nil {
		return nil, err
	}
	response := &QueryValidatorResponse{LeaveHeight: account.LeaveHeight, DealingCredits: account.Credits.DealingCount, ShareCredits: account.Credits.ShareCount}
	if account.IsRegistered() {
		response.Id = account.Validator.ID.String()
		response.EncryptionKey = account.Validator.EncryptionKey.String()
	}
	return response, nil
}
