"""The catalog of `demo --text`: invented data sources, with model-written descriptions."""

import itertools
import os
from typing import NamedTuple

import click

from topicring.cli.demo_data import Catalog, Scenario
from topicring.encoder.encoder import create_encoder
from topicring.encoder.errors import DIRECTORY_VARIABLE
from topicring.model.encoder import (
    TEXT_DIGEST_FIELD,
    compute_encoder_digest,
    compute_text_digest,
    format_topic_space,
)

_MODEL = "sentence-transformers/all-MiniLM-L6-v2"
_QUERY_TEXT = "how fast is the ice melting in the mountains of Norway"
_DESCRIPTIONS = {
    "Sea ice extent": "Daily area of frozen ocean, from passive microwave satellites.",
    "Glacier mass balance": "Winter accumulation and summer melt, measured at stakes.",
    "Permafrost temperature": "Borehole readings of frozen ground and its active layer.",
    "Snow depth": "Weekly snowpack thickness and water equivalent at mountain stations.",
    "Sea level": "Hourly tide gauge records, corrected for land uplift.",
    "Ocean acidity": "pH and dissolved carbon in samples of surface seawater.",
    "Fish stock survey": "Trawl catches of cod, herring and mackerel, by age and length.",
    "Whale sightings": "Counts of marine mammals along ship transects.",
    "Bird migration": "Ringing recoveries and arrival dates of migratory species.",
    "Pollinator counts": "Bees and butterflies observed on flowering meadows.",
    "Forest cover": "Tree canopy loss and regrowth, mapped from satellite images.",
    "Wildfire perimeters": "Burned area, ignition date and cause of each fire.",
    "Crop yields": "Harvested tonnes per hectare of wheat, barley and potatoes.",
    "Soil carbon": "Organic matter in topsoil cores from fields and pastures.",
    "River discharge": "Daily streamflow at gauging stations, with flood peaks.",
    "Groundwater levels": "Depth to the water table in monitoring wells.",
    "Drinking water quality": "Nitrate, lead and bacteria in samples from public taps.",
    "Rainfall": "Hourly precipitation from gauges and weather radar.",
    "Heat waves": "Runs of days with extreme air temperature.",
    "Urban air quality": "Fine particles, ozone and nitrogen dioxide at roadside monitors.",
    "Greenhouse gas inventory": "Emissions of carbon dioxide and methane, by sector.",
    "Earthquake catalog": "Time, depth and magnitude of seismic events.",
    "Wind farm output": "Electricity that each turbine generated, in ten-minute intervals.",
    "Household electricity use": "Smart meter readings, aggregated by neighbourhood.",
    "Hospital admissions": "Inpatient stays by diagnosis, age group and length.",
    "Vaccination coverage": "The share of children immunized against measles and polio.",
    "Pathogen genomes": "Sequences of influenza viruses from sentinel clinics.",
    "Life expectancy": "Mortality tables by sex and year of birth.",
    "Household income": "Wages, benefits and poverty rates from a national survey.",
    "Unemployment": "Registered job seekers, by occupation and month.",
    "House prices": "Sales of dwellings, with floor area and mortgage rates.",
    "School results": "Pupils' test scores in reading and mathematics.",
    "Election results": "Votes and turnout for each party and polling district.",
    "Reported crime": "Burglaries, assaults and thefts recorded by the police.",
    "Road accidents": "Collisions with injuries, by vehicle type and weather.",
    "Public transport ridership": "Passengers boarding buses, trams and trains.",
    "Ship traffic": "Vessel positions from transponders, and port calls.",
    "Archaeological sites": "Locations and radiocarbon dates of excavated settlements.",
    "Spoken dialects": "Transcribed audio interviews with native speakers.",
    "Night sky survey": "Brightness and position of stars and galaxies, from a telescope.",
}
_REGIONS = (
    *("Alaska", "Argentina", "Canada", "Chile", "Finland", "Iceland"),
    *("Japan", "New Zealand", "Norway", "Scotland"),
)
_PERIODS = ("1990-1999", "2000-2009", "2010-2019")


class TextRow(NamedTuple):
    source: str
    title: str
    description: str


def create_text_scenario() -> Scenario:
    model = os.environ.get(DIRECTORY_VARIABLE) or _MODEL
    note = " (a first run downloads 90 MB)" if model == _MODEL else ""
    click.echo(f"Embedding the catalog with {model}{note}.")
    encoder, rows = create_encoder(model), list_text_rows()
    texts = [f"{row.title}\n{row.description}" for row in rows]
    vectors, encoder_digest = encoder.embed_texts(texts), compute_encoder_digest(encoder.spec)
    metadata = [
        {
            "title": row.title,
            "description": row.description,
            **dict(zip(("region", "period"), row.title.split(", ")[-2:], strict=True)),
            TEXT_DIGEST_FIELD: compute_text_digest(encoder_digest, text),
        }
        for row, text in zip(rows, texts, strict=True)
    ]
    return Scenario(
        cluster_options={"encoder": model, "sample": vectors},
        metric="cosine",
        topic_space=format_topic_space(encoder.spec),
        catalog=Catalog(vectors, [row.source for row in rows], metadata),
        topic_name=_QUERY_TEXT,
        text=_QUERY_TEXT,
    )


def list_text_rows() -> list[TextRow]:
    combinations = itertools.product(_DESCRIPTIONS.items(), _REGIONS, _PERIODS)
    return [
        TextRow(f"https://data.example/sets/{index}", f"{topic}, {region}, {period}", description)
        for index, ((topic, description), region, period) in enumerate(combinations)
    ]
