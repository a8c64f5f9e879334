module github.com/tuvara-chain/tuvara/bench

go 1.26.0

require github.com/tuvara-chain/tuvara v0.0.0

replace github.com/tuvara-chain/tuvara => ../
