package chainstate

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// Genesis is the whole state between two blocks, for a genesis file. A chain that imports it keeps the chain ID, on which
// keys and certificates depend, and continues with the next height.
type Genesis struct {
	Status   Status    `json:"status"`
	Accounts []Account `json:"accounts,omitempty"`
	// Committees has the order of Status.Epochs.
	Committees []Committee `json:"committees,omitempty"`
	// SelectionStakes belongs to Status.SelectionHeight, and DrawStakes to Status.Draw.
	SelectionStakes *FrozenStakes `json:"selection_stakes,omitempty"`
	DrawStakes      *FrozenStakes `json:"draw_stakes,omitempty"`
	// CeremonyVotes and ValueVotes have the voters for the open timeouts, with their counted stakes.
	CeremonyVotes []Stake `json:"ceremony_votes,omitempty"`
	ValueVotes    []Stake `json:"value_votes,omitempty"`
}

// NewGenesis returns a state without validators, whose next block has initialHeight. After [Machine.Import], register the
// genesis validators and call [Machine.ResetSelection]. Otherwise the first stakes that allow a committee are frozen.
func NewGenesis(chainID string, initialHeight int64, parameters Parameters) *Genesis {
	return &Genesis{Status: Status{
		ChainID: chainID, Parameters: parameters, InitialHeight: initialHeight,
		Height: initialHeight - 1, SettledHeight: initialHeight - 1, RegistryHeight: initialHeight,
		Spans:     []Span{{FirstHeight: initialHeight, RoundID: RoundID{Round: 1}}},
		ValueWait: ValueWait{IsLost: true},
	}}
}

// Export returns the state after a block.
func (m *Machine) Export() (*Genesis, error) {
	status, err := m.GetStatus()
	if err != nil {
		return nil, err
	}
	genesis := &Genesis{Status: *status}
	for _, epoch := range status.Epochs {
		committee, err := m.GetCommittee(epoch.Number)
		if err != nil {
			return nil, err
		}
		genesis.Committees = append(genesis.Committees, *committee)
	}
	var errs [5]error
	genesis.Accounts, errs[0] = m.ListAccounts()
	genesis.SelectionStakes, errs[1] = findRecord[FrozenStakes](m.store, selectionStakesKey)
	genesis.DrawStakes, errs[2] = findRecord[FrozenStakes](m.store, drawStakesKey)
	genesis.CeremonyVotes, errs[3] = m.listVotes(CeremonyTimeout)
	genesis.ValueVotes, errs[4] = m.listVotes(ValueTimeout)
	return genesis, cmp.Or(errs[:]...)
}

func (m *Machine) listVotes(kind TimeoutKind) (votes []Stake, err error) {
	voters, err := listOperators(m.store, formatVotePrefix(kind))
	for _, voter := range voters {
		amount, loadErr := loadRecord[big.Int](m.store, formatVotePrefix(kind)+voter)
		err = cmp.Or(err, loadErr)
		votes = append(votes, Stake{Operator: voter, Amount: amount})
	}
	return votes, err
}

// Import validates genesis, and writes it to an empty store.
func (m *Machine) Import(genesis *Genesis) error {
	if existing, err := findRecord[Status](m.store, statusKey); err != nil || existing != nil {
		return cmp.Or(err, errors.New("the store has a state, expected an empty one"))
	}
	if err := genesis.Validate(); err != nil {
		return err
	}
	var err error
	save := func(key string, record any) { err = cmp.Or(err, saveRecord(m.store, key, record)) }
	status := genesis.Status
	status.ValidatorCount = 0
	for _, account := range genesis.Accounts {
		save(accountPrefix+account.Operator, account)
		if account.IsRegistered() {
			status.ValidatorCount++
			save(ownerPrefix+account.Validator.ID.String(), account.Operator)
		}
		if account.IsRegistered() && !account.IsCandidate() {
			save(leavingPrefix+account.Operator, true)
		}
	}
	for _, committee := range genesis.Committees {
		save(formatCommitteeKey(committee.Announcement.Epoch), committee)
	}
	if genesis.SelectionStakes != nil {
		save(selectionStakesKey, genesis.SelectionStakes)
	}
	if genesis.DrawStakes != nil {
		save(drawStakesKey, genesis.DrawStakes)
	}
	for _, vote := range genesis.CeremonyVotes {
		save(formatVotePrefix(CeremonyTimeout)+vote.Operator, vote.Amount)
	}
	for _, vote := range genesis.ValueVotes {
		save(formatVotePrefix(ValueTimeout)+vote.Operator, vote.Amount)
	}
	save(statusKey, status)
	return err
}

// Validate checks that the parts agree with each other, and verifies the certificates. It trusts the accounts' keys,
// whose registrations the state does not keep.
func (g *Genesis) Validate() error {
	status := &g.Status
	if _, err := chain.RegistrationSigningBytes(status.ChainID, "operator", chain.Validator{}); err != nil {
		return err
	}
	if status.InitialHeight < 1 || status.SettledHeight < status.InitialHeight-1 || status.SettledHeight > status.Height {
		return fmt.Errorf("initial_height is %d, settled_height %d and height %d, expected 1 <= initial_height <= settled_height+1 <= height+1",
			status.InitialHeight, status.SettledHeight, status.Height)
	}
	accounts, err := g.indexAccounts()
	if err != nil {
		return err
	}
	if (status.SelectionHeight != 0) != (g.SelectionStakes != nil) || status.SelectionHeight == 0 && status.SelectionSeed != nil {
		return fmt.Errorf("selection_height is %d, expected selection_stakes exactly if it is not 0, and otherwise no selection_seed", status.SelectionHeight)
	}
	if (status.Draw != nil) != (g.DrawStakes != nil) || status.Draw == nil && len(status.Epochs) > 0 {
		return errors.New("draw and draw_stakes must both be present, or both be absent before the first epoch")
	}
	var ceremonyTally Tally
	if epoch := status.FindUndecidedEpoch(); epoch != nil {
		ceremonyTally = epoch.TimeoutTally
	}
	return cmp.Or(
		status.Parameters.Validate(), g.validateEpochs(), status.validateSpans(),
		g.SelectionStakes.validate("selection_stakes", status.SelectionHeight, accounts),
		g.DrawStakes.validate("draw_stakes", cmp.Or(status.Draw, &Draw{}).FreezeHeight, accounts),
		validateVotes("ceremony_votes", g.CeremonyVotes, ceremonyTally),
		validateVotes("value_votes", g.ValueVotes, status.ValueWait.TimeoutTally),
	)
}

func (g *Genesis) indexAccounts() (map[string]*Account, error) {
	accounts, owners := map[string]*Account{}, map[chain.ValidatorID]string{}
	for index, account := range g.Accounts {
		if _, err := chain.RegistrationSigningBytes(g.Status.ChainID, account.Operator, chain.Validator{}); err != nil {
			return nil, fmt.Errorf("accounts[%d]: %w", index, err)
		}
		if accounts[account.Operator] != nil {
			return nil, fmt.Errorf("accounts[%d]: operator %s is listed twice", index, account.Operator)
		}
		accounts[account.Operator] = &account
		if !account.IsRegistered() {
			continue
		}
		if owner, isUsed := owners[account.Validator.ID]; isUsed {
			return nil, fmt.Errorf("accounts[%d]: id %s is already registered by operator %s", index, account.Validator.ID, owner)
		}
		owners[account.Validator.ID] = account.Operator
	}
	return accounts, nil
}

func (g *Genesis) validateEpochs() error {
	epochs := g.Status.Epochs
	if len(g.Committees) != len(epochs) {
		return fmt.Errorf("committees has %d entries, expected one for each of %d epochs", len(g.Committees), len(epochs))
	}
	var previousNumber uint64
	for index, epoch := range epochs {
		if epoch.Number <= previousNumber || index+1 < len(epochs) && !epoch.IsAdopted() && !epoch.Cancelled {
			return fmt.Errorf("epochs[%d] has number %d, expected ascending numbers from 1, and only the last epoch undecided", index, epoch.Number)
		}
		previousNumber = epoch.Number
		if err := g.Committees[index].validate(g.Status.ChainID, &epoch); err != nil {
			return fmt.Errorf("epoch %d: %w", epoch.Number, err)
		}
	}
	return nil
}

func (c *Committee) validate(chainID string, epoch *Epoch) error {
	if len(c.Members) != len(c.Announcement.Members) || slices.ContainsFunc(c.Members, func(member Member) bool { return member.Weight < 1 }) {
		return fmt.Errorf("members must have the announcement's %d entries, each with a weight of at least 1", len(c.Announcement.Members))
	}
	expected, err := completeAnnouncement(&c.Announcement, epoch, c.Members)
	switch {
	case err != nil:
		return err
	case expected.CeremonyID(chainID) != c.Announcement.CeremonyID(chainID):
		return errors.New("the announcement differs from the epoch in the status, or from the members' weights")
	case !epoch.IsAdopted() && epoch.Challenge == nil:
		return nil
	}
	groupKey, err := chain.VerifyCertificate(chainID, expected, c.Certificate)
	if err == nil && groupKey != epoch.GroupKey {
		return fmt.Errorf("group_key is %s, expected the certificate's %s", epoch.GroupKey, groupKey)
	}
	return err
}

func (s *Status) validateSpans() error {
	if len(s.Spans) == 0 || s.Spans[0].FirstHeight != s.SettledHeight+1 || s.getLastSpan().FirstHeight > s.Height+1 {
		return fmt.Errorf("spans must start with block %d, and none may start after block %d", s.SettledHeight+1, s.Height+1)
	}
	for index, span := range s.Spans {
		epoch := s.FindEpoch(span.Epoch)
		waitsForFirstKey := span.Epoch == 0 && len(s.Spans) == 1 && s.ValueWait.IsLost
		if !waitsForFirstKey && (epoch == nil || !epoch.IsAdopted()) {
			return fmt.Errorf("spans[%d] has epoch %d, expected an adopted one", index, span.Epoch)
		}
		if span.Round == 0 || index > 0 && span.FirstHeight <= s.Spans[index-1].FirstHeight {
			return fmt.Errorf("spans[%d] has round %d and first_height %d, expected rounds from 1 and ascending heights", index, span.Round, span.FirstHeight)
		}
	}
	return nil
}

// validate accepts nil.
func (f *FrozenStakes) validate(field string, freezeHeight int64, accounts map[string]*Account) error {
	if f == nil {
		return nil
	}
	if err := cmp.Or(validateStakes(f.Stakes), validateProtocol(f.ProtocolVersion, f.Dealers)); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	for _, stake := range f.Stakes {
		if account := accounts[stake.Operator]; account == nil || !account.wasRegisteredAt(freezeHeight) {
			return fmt.Errorf("%s: operator %s was no candidate in block %d", field, stake.Operator, freezeHeight)
		}
	}
	if _, err := f.drawMembers(Draw{}); err != nil && !errors.As(err, new(*Problem)) {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}

func validateVotes(field string, votes []Stake, tally Tally) error {
	if len(votes) != tally.VoterCount {
		return fmt.Errorf("%s has %d entries, expected the tally's voter_count %d", field, len(votes), tally.VoterCount)
	}
	if err := validateStakes(votes); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}
