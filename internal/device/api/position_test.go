package api

import "example.com/cairn/internal/model/item"

func (*scripted) TellPlace(item.Place) {}
